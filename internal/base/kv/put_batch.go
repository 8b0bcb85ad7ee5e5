package kv

import (
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// MaxBatchedPutSize bounds the key and value of a Put.
const MaxBatchedPutSize = MaxKeySize

// Put is a plain put. The Call of its PutBatch has the fields that it lacks.
type Put struct {
	RangeID    keyspace.RangeID
	Sequence   uint64
	Key, Value []byte
	Tag        uint32
}

// GetDataSize returns the size of the key and value.
func (p *Put) GetDataSize() int { return len(p.Key) + len(p.Value) }

// SelectPut makes a request with the fields that a batch shares the request of put.
func (r *Request) SelectPut(put *Put) {
	r.RangeID, r.ID.Sequence, r.Key, r.Value = put.RangeID, put.Sequence, put.Key, put.Value
}

// PutBatch carries valid puts of one frame without a Call each (journal/put-batches.md). It passes through handlers as one call
// of KindPut, whose Batch it is. Completing that call answers all puts. A handler may use either only until Submit returns.
type PutBatch struct {
	// Call has the client, stamp, deadline and authorization of all puts.
	Call      Call
	Puts      []Put
	Completer PutCompleter
}

// PutCompleter receives the results of a batch's puts. Each put is passed to one of its methods exactly once, on any task.
// They must not block. dataSize is the sum of GetDataSize over the puts that they are given.
type PutCompleter interface {
	// CompletePuts answers puts with a response that has no more than a status and a short message. It keeps neither argument.
	CompletePuts(tags []uint32, dataSize int, response *Response)
	// DetachPut returns a call with a copy of request, whose completion answers the put.
	DetachPut(tag uint32, dataSize int, request *Request) *Call
}

// PutBatchHandler is a Handler that may be given a call with a Batch.
type PutBatchHandler interface {
	// AcceptsPutBatches has a constant result.
	AcceptsPutBatches() bool
}

// AcceptsPutBatches reports whether handler may be given a call with a Batch.
func AcceptsPutBatches(handler Handler) bool {
	batchHandler, isBatchHandler := handler.(PutBatchHandler)
	return isBatchHandler && batchHandler.AcceptsPutBatches()
}

// Reset starts an empty batch, and ends all references to the previous one's frame.
func (b *PutBatch) Reset(completer PutCompleter) {
	clear(b.Puts)
	b.Call, b.Puts, b.Completer = Call{Request: Request{Kind: KindPut}, Completer: b, Batch: b}, b.Puts[:0], completer
}

// isPlainPut reports whether the request is an unconditional first attempt of a put, from its client to the expected leader.
func (r *Request) isPlainPut() bool {
	return r.Kind == KindPut && r.Condition == ConditionNone && r.BypassedLeader == 0 && r.Authorization == nil && !r.IsAmbiguous && !r.AvoidsBucket
}

// AddPut takes request, whose slices it aliases, if that is a small, valid, plain put with the client, stamp and deadline of the earlier ones.
func (b *PutBatch) AddPut(tag uint64, request *Request) (isAdded bool) {
	if !request.isPlainPut() {
		return false
	}
	if len(b.Puts) == 0 {
		b.Call.ID.Client, b.Call.DeduplicationTime, b.Call.Deadline = request.ID.Client, request.DeduplicationTime, request.Deadline
	}
	return b.hasSharedFields(request.ID.Client, request.DeduplicationTime, request.Deadline) &&
		b.appendPut(tag, request.RangeID, request.ID.Sequence, request.Key, request.Value)
}

func (b *PutBatch) hasSharedFields(client uint64, stamp, deadline DeduplicationTime) bool {
	return b.Call.ID.Client == client && b.Call.DeduplicationTime == stamp && b.Call.Deadline == deadline
}

func (b *PutBatch) appendPut(tag uint64, rangeID keyspace.RangeID, sequence uint64, key, value []byte) (isAdded bool) {
	if tag > math.MaxUint32 || len(key) == 0 || len(key)+len(value) > MaxBatchedPutSize {
		return false
	}
	b.Puts = slices.Grow(b.Puts, 1)[:len(b.Puts)+1]
	put := &b.Puts[len(b.Puts)-1]
	put.RangeID, put.Sequence, put.Key, put.Value, put.Tag = rangeID, sequence, key, value, uint32(tag)
	return true
}

// CompleteCall implements Completer for b.Call.
func (b *PutBatch) CompleteCall(*Call) {
	for i := range b.Puts {
		b.completePut(&b.Puts[i], b.Call.Response)
	}
}

func (b *PutBatch) completePut(put *Put, response Response) {
	b.Call.SelectPut(put)
	b.Completer.DetachPut(put.Tag, put.GetDataSize(), &b.Call.Request).Complete(response)
}

// FilterPuts answers and removes each put for whose request check returns an error.
func (b *PutBatch) FilterPuts(check func(*Request) error) {
	kept := b.Puts[:0]
	for i := range b.Puts {
		b.Call.SelectPut(&b.Puts[i])
		if err := check(&b.Call.Request); err != nil {
			b.completePut(&b.Puts[i], NewErrorResponse(err))
		} else {
			kept = append(kept, b.Puts[i])
		}
	}
	clear(b.Puts[len(kept):])
	b.Puts = kept
}
