package resp

import (
	"context"
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/responsebudget"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/rpc"
	"github.com/curlew-grid/tierkv/internal/server/pipeline"
)

const (
	// maxReplySize bounds the values of one command, as does a quarter of the node's memory limit.
	maxReplySize = 128 << 20
	// maxPinBudgetSize bounds the pinned values of all connections together, as does 1/32 of the memory limit.
	maxPinBudgetSize = 32 << 20
	// maxBatchLength is the number of steps or replies that ends a batch, as does a window of reads.
	maxBatchLength = 4096
)

// batch collects and runs the operations of pipelined commands.
type batch struct {
	pipeline.Options
	// commands is nil while the batch is empty, so that an idle connection holds no steps.
	commands *pipeline.Pipeline
}

func newBatch(clusterRouter *router.Router, account *responsebudget.Account, timeout time.Duration) *batch {
	return &batch{Options: pipeline.Options{
		Router: clusterRouter, Account: account, Window: new(rpc.NewWindow()), Timeout: timeout, IsReadFailureShared: true,
		GetStopDeadline: func() time.Time { return time.Time{} },
	}}
}

// getMemoryShare returns the node's memory limit divided by divisor, or maxSize if that is less or if there is no limit.
func getMemoryShare(clusterRouter *router.Router, divisor, maxSize int64) int64 {
	if limit := clusterRouter.GetForwardingBudget().GetMemoryLimit(); limit > 0 {
		return min(limit/divisor, maxSize)
	}
	return maxSize
}

func (b *batch) getStepCount() int {
	if b.commands == nil {
		return 0
	}
	return b.commands.GetStepCount()
}

func (b *batch) isFull() bool {
	return b.commands != nil && (b.commands.GetStepCount() >= maxBatchLength || b.commands.IsWindowFull())
}

func (b *batch) addCommand(request kv.Request, keys [][]byte, keepsValues bool) {
	if b.MaxValuesSize == 0 {
		b.MaxValuesSize = int(getMemoryShare(b.Router, 4, maxReplySize))
		b.OversizeResponse = kv.Response{Status: kv.StatusInvalid, Message: fmt.Sprintf("the replies have more than %d bytes", b.MaxValuesSize)}
	}
	if b.commands == nil {
		b.commands = pipeline.New(b.Options)
	}
	b.commands.AddCommand(request, keys, keepsValues)
}

// runCommands delivers the commands, and leaves the batch empty.
func (b *batch) runCommands() {
	if b.commands != nil {
		b.commands.Run(context.Background())
		b.commands.Close()
		b.commands = nil
	}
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
