package replica

import (
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// PendingWrite is a write in the log or the open batch. For a put of ProposePuts, only the log has the key and value.
type PendingWrite struct {
	// Call is the write's own call if DataSize is zero, and otherwise the one that was passed to ProposePuts.
	Call *kv.Call
	// Tag and DataSize are those of the kv.Put.
	Tag, DataSize uint32
}

func (w PendingWrite) isBatched() bool { return w.DataSize != 0 }

// ProposePuts is HandleCall for puts that share the other fields of call, if all of them can enter the log at once.
// A refusal has no effect, and the host passes each put to HandleCall. It overwrites the fields of call that kv.Put has.
func (r *Replica) ProposePuts(call *kv.Call, puts []kv.Put) (isProposed bool) {
	if r.state == nil || !r.isLeader || r.isSuspended || r.scope.IsRestoring || r.writeHold != nil {
		return false
	}
	size := 0
	for i := range puts {
		call.SelectPut(&puts[i])
		if !r.isOwnerOf(call) || len(r.latches) > 0 && r.findLatch(call.Key) != nil ||
			call.Authorization != nil && r.reauthorizeWrite(call) != nil {
			return false
		}
		size += writeOverheadBytes + puts[i].GetDataSize()
	}
	// Apart from the authorization, admission has the same result for all of them.
	if r.checkAdmission(call).Status != kv.StatusOK || !r.reserveBatchSpace(size, call.DeduplicationTime) {
		return false
	}
	writes := &r.writes
	for i := range puts {
		put := &puts[i]
		r.load.recordOperations(put.Key, 1+EstimateExtraOperations(len(put.Value), 0))
		writes.batch = rangestate.AppendWrite(writes.batch, rangestate.Write{
			ID: kv.OperationID{Client: call.ID.Client, Sequence: put.Sequence}, DeduplicationTime: call.DeduplicationTime,
			Kind: rangestate.WritePut, Key: put.Key, Value: put.Value,
		})
		writes.calls = append(writes.calls, PendingWrite{Call: call, Tag: put.Tag, DataSize: uint32(put.GetDataSize())})
		if r.versions != nil {
			call.SelectPut(put)
			r.updateVersions(call, 0)
		}
	}
	writes.batchCount += len(puts)
	r.scheduleBatch()
	r.PrefetchAppend(len(writes.batch))
	return true
}

// takeCall returns a call whose completion answers write. That of a batched put has no key.
func (r *Replica) takeCall(write PendingWrite) *kv.Call {
	if write.isBatched() {
		return r.host.DetachPut(write, nil)
	}
	return write.Call
}

// completePut follows the apply of a batched put.
func (r *Replica) completePut(write PendingWrite, status kv.Status) {
	switch status {
	case kv.StatusOK:
		r.host.AcknowledgePut(write)
	case kv.StatusWrongRange:
		// A split has moved the key, so the range that follows this one is the best hint.
		r.host.RedirectCall(r.host.DetachPut(write, []byte(r.state.Descriptor.Span.End)))
	default:
		r.completeWrite(r.takeCall(write), status)
	}
}
