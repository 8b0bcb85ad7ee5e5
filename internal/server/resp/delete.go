package resp

import (
	"context"
	"sync"
	"time"

	"github.com/tidwall/redcon"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/auth"
	"github.com/curlew-grid/tierkv/internal/server/pipeline"
)

// addDeleteIfEqual serves Valkey's DELIFEQ key value.
func (s *session) addDeleteIfEqual(arguments [][]byte) {
	s.addRequests(replyCount, kv.Request{Kind: kv.KindDelete, Condition: kv.ConditionEquals, Expected: arguments[1]}, arguments[:1])
}

// addConditionalDelete serves Redis's DELEX key [IFEQ value].
func (s *session) addConditionalDelete(arguments [][]byte) {
	switch {
	case len(arguments) == 1:
		s.addRequests(replyCount, deleteRequest, arguments)
	case len(arguments) == 3 && string(convertToUpper(arguments[1])) == "IFEQ":
		s.addDeleteIfEqual([][]byte{arguments[0], arguments[2]})
	default:
		s.addError("DELEX supports only the condition IFEQ value")
	}
}

// deleteSpan runs alone, after the earlier commands of a pipeline and before the later ones, since it may share keys with any of them.
func (s *session) deleteSpan(prefix, start, end []byte) {
	span, err := router.NewDeleteSpan(prefix, start, end)
	if err != nil {
		s.addError("%v", err)
		return
	}
	if !span.IsEmpty() && !s.authorizeRequest(&kv.Request{Kind: kv.KindDeleteRange, Key: []byte(span.Start), End: []byte(span.End)}) {
		return
	}
	if s.writeReplies() != nil || s.isClosing || !s.waitForReplySpace() {
		s.isClosing = true
		return
	}
	refusal := s.batch.Failures.FindDeletionFailure(span)
	if s.batch.UnknownKeys.OverlapsSpan(span) {
		refusal = &pipeline.UnorderedResponse
	} else if pipeline.IsStopGraceOver(s.batch.GetStopDeadline(), s.batch.Timeout) {
		refusal = &pipeline.StoppingResponse
	}
	if refusal != nil {
		s.addLiteral(redcon.AppendError(nil, getErrorCode(refusal.Status)+refusal.Message))
		return
	}
	var mutex sync.Mutex
	var lastDeadline time.Time
	err = s.batch.Router.DeleteRange(span, func(request kv.Request) kv.Response {
		mutex.Lock()
		deadline := time.Now().Add(s.batch.Timeout)
		lastDeadline = deadline
		mutex.Unlock()
		response := s.executeDeletion(request, deadline)
		mutex.Lock()
		defer mutex.Unlock()
		s.batch.Failures.RecordDeletion(keyspace.Span{Start: keyspace.Key(request.Key), End: keyspace.Key(request.End)}, response)
		return response
	})
	if kv.GetStatus(err) == kv.StatusUnknown {
		s.batch.UnknownKeys.AddSpan(span, lastDeadline)
	}
	if err != nil {
		s.addLiteral(redcon.AppendError(nil, getErrorCode(kv.GetStatus(err))+err.Error()))
		return
	}
	s.addOK()
}

// waitForReplySpace reports whether the socket has space for the reply of a write outside a batch.
func (s *session) waitForReplySpace() bool {
	return s.batch.Output == nil || s.batch.Output.WaitForSpace() == nil
}

// executeDeletion runs the part of a range deletion that one range holds.
func (s *session) executeDeletion(request kv.Request, deadline time.Time) kv.Response {
	deadline, mayStart := s.batch.limitDeadline(deadline)
	if !mayStart {
		return pipeline.StoppingResponse
	}
	s.attachAuthorization(&request)
	ctx := context.Background()
	if authorize := s.batch.Authorize; authorize != nil {
		checkRights := func() error { return authorize(&request) }
		if err := checkRights(); err != nil {
			return kv.NewErrorResponse(err)
		}
		var stopWatch func()
		ctx, stopWatch = auth.WatchRights(ctx, checkRights)
		defer stopWatch()
	}
	return auth.AdoptDenial(ctx, rpc.Execute(ctx, s.batch.Router, request, deadline))
}
