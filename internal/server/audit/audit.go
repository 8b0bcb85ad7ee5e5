// Package audit records who asked a node for a range deletion or an administrative change.
package audit

import (
	"context"
	"log/slog"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

type loggerKey struct{}

// NewContext returns a context whose recorders write to logger, whatever its level.
func NewContext(ctx context.Context, logger *slog.Logger) context.Context {
	return context.WithValue(ctx, loggerKey{}, logger)
}

// FindLogger returns the logger of NewContext, or nil.
func FindLogger(ctx context.Context) *slog.Logger {
	logger, _ := ctx.Value(loggerKey{}).(*slog.Logger)
	return logger
}

// Recorder records the requests of one connection. Without a Logger it records nothing.
type Recorder struct {
	Logger                  *slog.Logger
	Protocol, RemoteAddress string
}

// RecordRequest must precede the request's execution, so that a crash cannot leave an effect without a record.
// userName is empty without TLS, and denial is the result of authorization.
func (r Recorder) RecordRequest(request *kv.Request, userName string, denial error) {
	if r.Logger == nil || !isAudited(request, denial) {
		return
	}
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add("user", userName, "allowed", denial == nil, "protocol", r.Protocol, "remote_address", r.RemoteAddress)
	record.Add(describeRequest(request)...)
	_ = r.Logger.Handler().Handle(context.Background(), record)
}

// Authorizer returns the user that sends request, and an error unless it may.
type Authorizer func(request *kv.Request) (userName string, denial error)

// NewHandler returns a handler that records calls, and passes all to next that it has not recorded as denied.
func (r Recorder) NewHandler(next kv.Handler, authorize Authorizer) kv.Handler {
	return &recordingHandler{r, next, authorize}
}

type recordingHandler struct {
	recorder  Recorder
	next      kv.Handler
	authorize Authorizer
}

// GetResponseBudget implements responsebudget.Provider.
func (h *recordingHandler) GetResponseBudget() *responsebudget.Budget {
	return responsebudget.FindBudget(h.next)
}

// AcceptsPutBatches implements kv.PutBatchHandler. Puts are not audited.
func (h *recordingHandler) AcceptsPutBatches() bool { return kv.AcceptsPutBatches(h.next) }

// Submit implements kv.Handler. Audited calls wait for their records on another goroutine, since the output may block.
// The session's capacity bounds how many wait.
func (h *recordingHandler) Submit(calls []*kv.Call) {
	var auditedCalls []auditedCall
	otherCalls := calls[:0]
	for _, call := range calls {
		if h.recorder.Logger != nil && (isMethod(&call.Request) || call.Kind == kv.KindDeleteRange) {
			if userName, denial := h.authorize(&call.Request); isAudited(&call.Request, denial) {
				auditedCalls = append(auditedCalls, auditedCall{call, userName, denial})
				continue
			}
		}
		otherCalls = append(otherCalls, call)
	}
	if len(otherCalls) > 0 {
		h.next.Submit(otherCalls)
	}
	if len(auditedCalls) > 0 {
		go h.submitAfterRecords(auditedCalls)
	}
}

type auditedCall struct {
	*kv.Call
	userName string
	denial   error
}

func (h *recordingHandler) submitAfterRecords(calls []auditedCall) {
	var allowedCalls []*kv.Call
	for _, call := range calls {
		h.recorder.RecordRequest(&call.Request, call.userName, call.denial)
		if call.denial != nil {
			call.Complete(kv.NewErrorResponse(call.denial))
		} else {
			allowedCalls = append(allowedCalls, call.Call)
		}
	}
	if len(allowedCalls) > 0 {
		h.next.Submit(allowedCalls)
	}
}
