package kvtest

import "github.com/curlew-grid/tierkv/internal/base/kv"

// PutRecorder is a kv.PutCompleter that keeps the status of each tag.
type PutRecorder map[uint32]kv.Status

// NewBatch returns a batch with a put of each key, whose tag is its index.
func (r PutRecorder) NewBatch(keys ...string) *kv.PutBatch {
	batch := new(kv.PutBatch)
	batch.Reset(r)
	for index, key := range keys {
		batch.Puts = append(batch.Puts, kv.Put{Sequence: uint64(index), Key: []byte(key), Value: []byte("batched"), Tag: uint32(index)})
	}
	return batch
}

// CompletePuts implements kv.PutCompleter.
func (r PutRecorder) CompletePuts(tags []uint32, _ int, response *kv.Response) {
	for _, tag := range tags {
		r[tag] = response.Status
	}
}

// DetachPut implements kv.PutCompleter.
func (r PutRecorder) DetachPut(tag uint32, _ int, request *kv.Request) *kv.Call {
	return &kv.Call{Request: *request, Completer: kv.CompleterFunc(func(call *kv.Call) { r[tag] = call.Response.Status })}
}
