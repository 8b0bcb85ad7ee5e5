package client

import (
	"context"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// An atomic write has at most MaxAtomicCount writes, whose keys, values and expected values total at most MaxAtomicSize bytes.
const (
	MaxAtomicCount = kv.MaxAtomicCount
	MaxAtomicSize  = kv.MaxAtomicSize
)

// MaxVersionSize bounds the argument of RequireNewer.
const MaxVersionSize = kv.MaxVersionSize

// RequireNewer returns the condition that the key has no value, or that the first versionSize bytes of the new value
// sort after those of the current one. A late or repeated put then has no effect. A shorter new value is invalid.
func RequireNewer(versionSize int) Condition {
	kind, err := kv.NewNewerCondition(versionSize)
	return Condition{kind: kind, err: err}
}

// AtomicResult describes an atomic write that was applied.
type AtomicResult struct{ skipped kv.MutationSet }

// IsSkipped reports whether the write at index was left out because its RequireNewer condition did not hold.
func (r AtomicResult) IsSkipped(index int) bool { return r.skipped.Contains(index) }

// CountSkipped returns the number of such writes.
func (r AtomicResult) CountSkipped() int { return r.skipped.GetCount() }

// WriteAtomically applies writes in order, together or not at all. Their keys must be in one key group, which
// `tierkv key-group set` declares; otherwise it returns ErrInvalidArgument. Each condition sees the earlier writes of the list.
//
// A write whose RequireNewer condition does not hold is skipped, and the others are applied.
// If any other condition does not hold, none is applied and the error is ErrConditionFailed.
func (c *Client) WriteAtomically(ctx context.Context, writes []Write) (AtomicResult, error) {
	request, err := newAtomicRequest(nil, writes)
	if err != nil {
		return AtomicResult{}, newInvalidArgumentError(err)
	}
	response := c.executeRequest(ctx, request)
	return AtomicResult{response.GetSkipped()}, convertWriteResponse(ctx, &response)
}

func (w *Write) getMutation() (kv.Mutation, error) {
	mutation := kv.Mutation{IsDelete: w.Delete, Condition: w.Condition.kind, Key: w.Key, Expected: w.Condition.expected}
	if !w.Delete {
		mutation.Value = w.Value
	}
	return mutation, w.Condition.err
}

func (w *Write) newRequest() (kv.Request, error) {
	mutation, err := w.getMutation()
	return mutation.NewRequest(), err
}

func newAtomicRequest(buffer []byte, writes []Write) (kv.Request, error) {
	if err := kv.ValidateAtomicCount(len(writes)); err != nil {
		return kv.Request{}, err
	}
	mutations := make([]kv.Mutation, 0, 4)
	for index := range writes {
		mutation, err := writes[index].getMutation()
		if err != nil {
			return kv.Request{}, fmt.Errorf("atomic write index %d: %w", index, err)
		}
		mutations = append(mutations, mutation)
	}
	return kv.NewAtomicRequest(buffer, mutations)
}
