package multiraft

import (
	"encoding/binary"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

// putHeaderSize covers the sequence, tag, key size and value size that precede a put's key and value in putGroup.records.
const putHeaderSize = 16

// putGroup is the part of a kv.PutBatch that goes to one worker. Once it is queued, it requires the worker's mutex.
// Its buffers are freed before its puts wait for a majority, so one stalled put holds less than callOverheadBytes.
type putGroup struct {
	// call has the fields that the puts share. It is in worker.completed while acknowledgedTags is not empty.
	call      kv.Call
	completer kv.PutCompleter
	// records holds the puts until the last one is delivered.
	records []byte
	// pendingCount is the number of puts that completer has not been given.
	pendingCount     int
	acknowledgedTags []uint32
	acknowledgedSize int
}

var (
	putGroups  = sync.Pool{New: func() any { return new(putGroup) }}
	tagBuffers bytepool.Sized[uint32]
)

// appendPutGroup copies runs of batch into a new group, and appends one element for each to calls.
func appendPutGroup(calls []queuedCall, batch *kv.PutBatch, runs [][]kv.Put) []queuedCall {
	g, size := putGroups.Get().(*putGroup), 0
	for _, run := range runs {
		g.pendingCount += len(run)
		for i := range run {
			size += putHeaderSize + run[i].GetDataSize()
		}
	}
	g.call.Request, g.call.Completer, g.completer = batch.Call.Request, g, batch.Completer
	g.call.SelectPut(&kv.Put{})
	records := bytepool.Take(size)
	for _, run := range runs {
		start := len(records)
		for i := range run {
			put := &run[i]
			records = binary.LittleEndian.AppendUint64(records, put.Sequence)
			records = binary.LittleEndian.AppendUint64(records, uint64(put.Tag)|uint64(len(put.Key))<<32|uint64(len(put.Value))<<48)
			records = append(append(records, put.Key...), put.Value...)
		}
		calls = append(calls, queuedCall{
			call: &g.call, rangeID: run[0].RangeID, start: uint32(start), end: uint32(len(records)), putCount: uint32(len(run)),
		})
	}
	g.records = records
	return calls
}

func getPutGroup(call *kv.Call) *putGroup { return call.Completer.(*putGroup) }

// readPuts appends the puts of a run to puts. They are valid until finishRun.
func (g *putGroup) readPuts(puts []kv.Put, run *queuedCall) []kv.Put {
	for records := g.records[run.start:run.end]; len(records) > 0; {
		sequence, fields := binary.LittleEndian.Uint64(records), binary.LittleEndian.Uint64(records[8:])
		keyEnd := putHeaderSize + int(uint16(fields>>32))
		valueEnd := keyEnd + int(fields>>48)
		puts = append(puts, kv.Put{})
		put := &puts[len(puts)-1]
		put.RangeID, put.Sequence, put.Tag = run.rangeID, sequence, uint32(fields)
		put.Key, put.Value, records = records[putHeaderSize:keyEnd:keyEnd], records[keyEnd:valueEnd:valueEnd], records[valueEnd:]
	}
	return puts
}

// finishRun follows the delivery of each run, in order. completedCount of its puts have been given to the completer.
func (g *putGroup) finishRun(run *queuedCall, completedCount int) {
	if int(run.end) == len(g.records) {
		bytepool.Recycle(g.records)
		g.records, g.call.Key, g.call.Value = nil, nil, nil
	}
	g.releasePuts(completedCount)
}

// releasePuts counts puts that the completer has been given. After the last one, the group must not be used.
func (g *putGroup) releasePuts(count int) {
	if g.pendingCount -= count; g.pendingCount == 0 {
		*g = putGroup{}
		putGroups.Put(g)
	}
}

func (g *putGroup) refuseRun(run *queuedCall, response *kv.Response) {
	var puts [maxRunLength]kv.Put
	tags, dataSize := tagBuffers.Take(int(run.putCount)), 0
	for _, put := range g.readPuts(puts[:0], run) {
		tags, dataSize = append(tags, put.Tag), dataSize+put.GetDataSize()
	}
	g.completer.CompletePuts(tags, dataSize, response)
	tagBuffers.Recycle(tags)
	g.finishRun(run, int(run.putCount))
}

// deliverPuts is deliverCall for a run of puts. Those that cannot enter the log at once get a call each.
func (w *worker) deliverPuts(run *queuedCall, s *hostedReplica) {
	g, putCount := getPutGroup(run.call), int(run.putCount)
	if run.start == 0 {
		g.call.Timing = w.timer.current
	}
	if s != nil {
		if refusal := w.findRefusal(&g.call, s, putCount); refusal != nil {
			g.refuseRun(run, refusal)
			return
		}
	}
	w.puts = g.readPuts(w.puts[:0], run)
	// ProposePuts may fail the range's open batch, which must not release the group.
	g.pendingCount++
	if s != nil && s.replica.ProposePuts(&g.call, w.puts) {
		w.recordCallBytes(int64(putCount*(callOverheadBytes-putHeaderSize)) + int64(run.end-run.start))
		g.finishRun(run, 1)
		return
	}
	for i := range w.puts {
		put := &w.puts[i]
		g.call.SelectPut(put)
		w.deliverCall(g.completer.DetachPut(put.Tag, put.GetDataSize(), &g.call.Request), s)
	}
	g.finishRun(run, 1+putCount)
}

// AcknowledgePut implements replica.Host. Like CompleteCall, it leaves the completer to finishEvents.
func (s *hostedReplica) AcknowledgePut(write replica.PendingWrite) {
	w, g := s.worker, getPutGroup(write.Call)
	w.callBytes -= callOverheadBytes + int64(write.DataSize)
	if g.acknowledgedTags == nil {
		g.acknowledgedTags, w.completed = tagBuffers.Take(g.pendingCount), append(w.completed, &g.call)
	}
	g.acknowledgedTags, g.acknowledgedSize = append(g.acknowledgedTags, write.Tag), g.acknowledgedSize+int(write.DataSize)
	s.finishCallTiming(&g.call)
}

// CompleteCall implements kv.Completer for the acknowledged puts. Options.RevokeAnswers may have replaced their response.
func (g *putGroup) CompleteCall(*kv.Call) {
	tags := g.acknowledgedTags
	g.completer.CompletePuts(tags, g.acknowledgedSize, &g.call.Response)
	tagBuffers.Recycle(tags)
	g.call.Response, g.acknowledgedTags, g.acknowledgedSize = kv.Response{}, nil, 0
	g.releasePuts(len(tags))
}

// DetachPut implements replica.Host.
func (s *hostedReplica) DetachPut(write replica.PendingWrite, key []byte) *kv.Call {
	g := getPutGroup(write.Call)
	call := g.completer.DetachPut(write.Tag, int(write.DataSize), &kv.Request{Kind: kv.KindPut, RangeID: s.rangeID, Key: key})
	call.Timing = g.call.Timing
	s.worker.callBytes += getCallBytes(call) - callOverheadBytes - int64(write.DataSize)
	g.releasePuts(1)
	return call
}
