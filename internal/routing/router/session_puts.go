package router

import "github.com/curlew-grid/tierkv/internal/base/kv"

// getPutWeight is the sum of getWeight over count puts of a batch.
func getPutWeight(count, dataSize int) int64 {
	return int64(count)*getWeight(&kv.Request{}) + int64(dataSize)
}

// CompletePuts implements kv.PutCompleter.
func (s *session) CompletePuts(tags []uint32, dataSize int, response *kv.Response) {
	s.mutex.Lock()
	batch, previousCount := &s.completed, s.completed.getCount()
	for _, tag := range tags {
		batch.acknowledgements = kv.AppendResponse(batch.acknowledgements, uint64(tag), response)
	}
	batch.acknowledgementCount += int64(len(tags))
	batch.acknowledgedWeight += getPutWeight(len(tags), dataSize)
	batch.heldWeights[memoryPlainWrite] += getPutWeight(len(tags), dataSize)
	s.writeCount -= len(tags)
	s.unlockAndNotify(s.pacer.needsSender(previousCount, batch.getCount()))
}

// DetachPut implements kv.PutCompleter.
func (s *session) DetachPut(tag uint32, dataSize int, request *kv.Request) *kv.Call {
	var cache callCache
	defer cache.flushCalls()
	call := cache.takeCall()
	call.Request, call.Tag = *request, uint64(tag)
	call.detachFromFrame()
	call.Completer, call.session, call.weight, call.isWrite = call, s, getPutWeight(1, dataSize), true
	call.memoryClass = memoryPlainWrite
	return &call.Call
}
