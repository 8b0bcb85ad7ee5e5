package tiering

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

func TestCompactionReadsLargeValuesOnlyWhenTheyAreNext(t *testing.T) {
	const runCount, keysPerRun = 8, 2
	value := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	reader := &inputReader{service: &service{options: Options{ObjectSize: 4 << 20}}, loaded: map[manifest.Table][]byte{}}
	runs := make([]manifest.Run, runCount)
	for index := range runCount * keysPerRun {
		var buffer bytes.Buffer
		key, writer := fmt.Sprintf("%02d", index), table.NewWriter(&buffer, table.ColdOptions)
		writer.Add([]byte(key), value, false)
		info, err := writer.Finish()
		if err != nil {
			t.Fatal(err)
		}
		reference := manifest.Reference{Table: manifest.Table{Offset: int64(index), Info: info}, Span: keyspace.NewPrefixSpan(keyspace.Key(key))}
		runs[index%runCount], reader.loaded[reference.Table] = append(runs[index%runCount], reference), buffer.Bytes()
	}
	var readCount, returnedCount int64
	merged := reader.newMergedIterator(runs, deletion.Map{}, &readCount)
	for ; merged.Next(); returnedCount++ {
		if key, actual, _ := merged.GetEntry(); string(key) != fmt.Sprintf("%02d", returnedCount) || !bytes.Equal(actual, value) || readCount != returnedCount+1 {
			t.Fatalf("the entry at index %d has key %q, after %d values were read", returnedCount, key, readCount)
		}
	}
	if merged.GetError() != nil || returnedCount != runCount*keysPerRun {
		t.Errorf("the merge returned %d entries and the error %v", returnedCount, merged.GetError())
	}
}
