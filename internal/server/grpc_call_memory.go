package server

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
)

const (
	// callMemorySize covers the stream, contexts, timers and goroutine stacks of a call.
	callMemorySize = 12 << 10
	// guaranteedCallCount calls of each callKind are admitted from every connection, whatever the others hold.
	guaranteedCallCount = 2
)

const noCallMemoryMessage = "unavailable: the node's memory for requests is in use; retry with fewer calls in flight"

var (
	errNoMemoryForRead  = markNoEffect(status.Error(codes.Unavailable, noCallMemoryMessage))
	errNoMemoryForWrite = markNoEffect(status.Error(refusedWriteCode, noCallMemoryMessage))
)

// callKind separates calls that wait for different things, so that a stalled kind causes no refusals of another.
type callKind uint8

const (
	callRead callKind = iota
	callWrite
	callOther
	callKindCount
)

func getCallKind(method string) callKind {
	switch {
	case slices.Contains(writeMethods, method):
		return callWrite
	case overloadErrors[method] != nil:
		return callRead
	default:
		return callOther
	}
}

// callAccounts counts the calls of one connection, without their messages, against the node's budget. The zero value has no limit.
type callAccounts [callKindCount]*memorybudget.Account

func newCallAccounts(budget *memorybudget.Budget) (accounts callAccounts) {
	for kind := range accounts {
		accounts[kind] = budget.NewAccount(1, guaranteedCallCount*(callMemorySize+1<<10))
	}
	return accounts
}

func getCallMemorySize(info *tap.Info) int64 {
	size := callMemorySize
	for name, values := range info.Header {
		for _, value := range values {
			size += len(name) + len(value)
		}
	}
	return int64(size)
}

// checkCall runs in a tap, and returns the refusal of a call of size bytes that does not fit.
func (a *callAccounts) checkCall(method string, size int64) error {
	switch kind := getCallKind(method); {
	case a[kind].CanAddAfter(0, size):
		return nil
	case kind == callWrite:
		return errNoMemoryForWrite
	default:
		return errNoMemoryForRead
	}
}

// openCall follows checkCall. The call counts until ctx ends.
func (a *callAccounts) openCall(ctx context.Context, method string, size int64) {
	if account := a[getCallKind(method)]; account != nil {
		account.Add(size)
		context.AfterFunc(ctx, func() { account.Add(-size) })
	}
}
