package rangestate

import (
	"bytes"
	"math"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestColumnsRestoreEachKindOfBatch(t *testing.T) {
	newBatch := func(horizon kv.DeduplicationTime, writes ...Write) []byte {
		batch := BeginWriteBatch(nil, horizon)
		for _, write := range writes {
			batch = AppendWrite(batch, write)
		}
		return batch
	}
	newWrite := func(kind WriteKind, client, sequence uint64, stamp kv.DeduplicationTime) Write {
		return Write{ID: kv.OperationID{Client: client, Sequence: sequence}, DeduplicationTime: stamp, Kind: kind, Key: []byte("key"), Value: []byte("value")}
	}
	atomic := kv.Request{Kind: kv.KindAtomic, ID: kv.OperationID{Client: 9, Sequence: 1}, DeduplicationTime: 5, Key: []byte("key")}
	atomic.Value = kv.AppendMutation(nil, atomic.Key, &kv.Mutation{Key: atomic.Key, Value: []byte("value")})
	batches := [][]byte{
		newBatch(0), newBatch(-7), newBatch(1000, newWrite(WritePut, 1, 1, 2000)),
		newBatch(999, newWrite(WriteDelete, 1, math.MaxUint64, math.MaxInt64), newWrite(WriteConditionFailed, 2, 0, math.MinInt64)),
		AppendWrite(AppendAtomicWrite(newBatch(1000), &atomic, 0), newWrite(WritePut, 9, 2, 5)),
		newBatch(1000, newWrite(WritePut, 9, 3, 5), newWrite(WritePut, 9, 4, 5)),
	}
	var splitter, joiner BatchColumns
	var headers, bodies []byte
	var parsed WriteBatch
	lastOffset := 0
	for _, batch := range batches {
		lastOffset = len(headers)
		parsed.Parse(batch)
		headers, bodies = splitter.SplitBatch(headers, bodies, &parsed)
	}
	if size := len(headers) - lastOffset; size != 2 {
		t.Errorf("the headers of two consecutive puts take %d bytes, expected 2", size)
	}
	headerReader, bodyReader := codec.NewReader(headers), codec.NewReader(bodies)
	for index, expected := range batches {
		parsed = WriteBatch{Source: bodies}
		parsed.Horizon, parsed.Size = joiner.ReadBatch(&parsed.Writes, &headerReader, &bodyReader)
		if actual := parsed.AppendEncoded(nil); !bytes.Equal(actual, expected) || parsed.Size != len(expected) {
			t.Fatalf("batch %d is %x with size %d, expected %x", index, actual, parsed.Size, expected)
		}
	}
	if headerReader.HasMore() || bodyReader.HasMore() || headerReader.GetError() != nil || bodyReader.GetError() != nil {
		t.Errorf("the readers end as %+v and %+v", headerReader, bodyReader)
	}
}
