package resp

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/auth"
	"github.com/curlew-grid/tierkv/internal/server/pipeline"
)

const (
	// maxReplySize bounds the values of one command, as does a quarter of the node's memory limit.
	maxReplySize = 128 << 20
	// maxPinBudgetSize bounds the pinned values of all connections together, as does 1/32 of the memory limit.
	maxPinBudgetSize = 32 << 20
	// maxBatchLength is the number of steps or replies that ends a batch, as does a lack of memory for its keys.
	maxBatchLength = 4096
)

// batch collects and runs the operations of pipelined commands.
type batch struct {
	pipeline.Options
	// commands is nil while the batch is empty, so that an idle connection holds no steps.
	commands *pipeline.Pipeline
	// keys covers reservedKeyCount of the keyCount keys in commands. A write of one key counts in writes instead.
	keys                       *responsebudget.Reservation
	keyCount, reservedKeyCount int
	writes                     writeReservation
	// checkConnection, if set, is abandonmentMonitor.checkRequest. Authorize includes it.
	checkConnection func(*kv.Request) error
}

func newBatch(clusterRouter *router.Router, account *responsebudget.Account, timeout time.Duration) *batch {
	return &batch{keys: account.NewReservation(), Options: pipeline.Options{
		Router: clusterRouter, Account: account, Windows: pipeline.NewWindows(), Timeout: timeout, IsReadFailureShared: true,
		GetStopDeadline: func() time.Time { return time.Time{} }, UnknownKeys: new(pipeline.KeySet), Failures: new(pipeline.FailureSet),
		Stalls: new(pipeline.StallSet),
	}}
}

// setCaller makes every operation depend on the caller's rights.
func (b *batch) setCaller(caller *auth.Caller) {
	b.GetRightsVersion = caller.GetRightsVersion
	b.Authorize = func(request *kv.Request) error {
		if err := caller.Authorize(request); err != nil || b.checkConnection == nil {
			return err
		}
		return b.checkConnection(request)
	}
}

// getMemoryShare returns the node's memory limit divided by divisor, or maxSize if that is less or if there is no limit.
func getMemoryShare(clusterRouter *router.Router, divisor, maxSize int64) int64 {
	if limit := clusterRouter.GetForwardingBudget().GetMemoryLimit(); limit > 0 {
		return min(limit/divisor, maxSize)
	}
	return maxSize
}

// getWriteMemoryShare is getMemoryShare for buffered writes, which get less of a small memoryLimit.
func getWriteMemoryShare(memoryLimit, divisor, maxSize int64) int64 {
	return min(cmp.Or(responsebudget.GetWriteMemoryLimit(memoryLimit)/divisor, maxSize), maxSize)
}

func (b *batch) getStepCount() int {
	if b.commands == nil {
		return 0
	}
	return b.commands.GetStepCount()
}

func (b *batch) hasWrites() bool { return b.commands != nil && b.commands.HasWrites() }

func (b *batch) isFull() bool { return b.getStepCount() >= maxBatchLength }

// getOptions completes the options at their first use, since a session without steps needs no router.
func (b *batch) getOptions() pipeline.Options {
	if b.MaxValuesSize == 0 {
		b.BucketWindow, b.MaxValuesSize = b.Router.GetBucketWindow(), int(getMemoryShare(b.Router, 4, maxReplySize))
		b.OversizeResponse = kv.Response{Status: kv.StatusInvalid, Message: fmt.Sprintf("the replies have more than %d bytes", b.MaxValuesSize)}
	}
	return b.Options
}

// tryAddCommand reports false if there is no memory for the keys now, or if the batch must run first.
func (b *batch) tryAddCommand(request kv.Request, keys [][]byte, keepsValues bool) bool {
	if b.commands != nil && !b.commands.CanAddCommand(&request, keys) {
		return false
	}
	isSingleWrite := len(keys) == 1 && request.Kind.IsWrite()
	if (!isSingleWrite || request.Condition != kv.ConditionNone) && !b.writes.tryMarkMixed() {
		return false
	}
	if !isSingleWrite {
		unreservedCount := responsebudget.MaxUnreservedKeyCount
		if b.writes.isCompact && b.keyCount > 0 {
			unreservedCount = compactUnreservedCount
		}
		if missingCount := b.keyCount + len(keys) - b.reservedKeyCount - unreservedCount; missingCount > 0 {
			// Reserving ahead keeps most commands from touching the node's budget.
			if missingCount = max(missingCount, responsebudget.MaxUnreservedKeyCount); !b.keys.TryAddKeys(missingCount) {
				return false
			}
			b.reservedKeyCount += missingCount
		}
		b.keyCount += len(keys)
	} else if !b.writes.tryAddWrite() {
		return false
	}
	if b.commands == nil {
		b.commands = pipeline.New(b.getOptions())
	}
	b.commands.AddCommand(request, keys, keepsValues)
	return true
}

// runCommands delivers the commands, and leaves the batch empty.
func (b *batch) runCommands() {
	if b.commands != nil {
		b.commands.Run(context.Background())
		b.commands.Close()
		b.keys.Release()
		b.commands, b.keyCount, b.reservedKeyCount = nil, 0, 0
	}
	b.writes.releaseMemory()
}

// runQueuedCommand is pipeline.RunCommand for an empty batch.
func (b *batch) runQueuedCommand(request kv.Request, keys [][]byte, keepsValues bool) bool {
	options := b.getOptions()
	options.Reservation = b.keys
	defer b.keys.Release()
	return pipeline.RunCommand(context.Background(), options, request, keys, keepsValues)
}

// limitDeadline returns the earlier of deadline and the stop deadline, and whether an operation may still start.
func (b *batch) limitDeadline(deadline time.Time) (_ time.Time, mayStart bool) {
	stopDeadline := b.GetStopDeadline()
	if stopDeadline.IsZero() {
		return deadline, true
	} else if stopDeadline.Before(deadline) {
		deadline = stopDeadline
	}
	return deadline, time.Now().Before(stopDeadline)
}

func isFailure(status kv.Status) bool { return status > kv.StatusConditionFailed }
