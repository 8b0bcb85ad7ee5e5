package consensus

import (
	"bytes"
	"testing"
)

func TestCompactedBuffersAreReusedButPersistedEntriesAreNot(t *testing.T) {
	var pool BufferPool
	log := entryLog{pool: &pool}
	log.appendCopy(Entry{Index: 1, Term: 1, Data: []byte("first")})
	original := log.getEntries(0, 1)[0].Data
	detached := log.detachEntries(log.getEntries(0, 1))

	log.compactPrefix(1)
	log.appendCopy(Entry{Index: 2, Term: 1, Data: []byte("later")})

	if reused := log.getEntries(1, 2)[0].Data; &reused[0] != &original[0] {
		t.Error("entry 2 has a new buffer, expected that of the compacted entry 1")
	}
	if !bytes.Equal(detached[0].Data, []byte("first")) {
		t.Errorf("detached entry holds %q, expected %q", detached[0].Data, "first")
	}
}

func TestEverySizeIsReusedWithBoundedSpareCapacity(t *testing.T) {
	var pool BufferPool
	for size := 1; size <= 64<<10; size++ {
		buffer := pool.Take(size)[:size]
		if spareBytes := cap(buffer) - size; spareBytes > max(size/4, bufferSizeStep) {
			t.Fatalf("a buffer for %d bytes has %d spare bytes", size, spareBytes)
		}
		pool.Recycle(buffer)
		if reused := pool.Take(size)[:size]; &reused[0] != &buffer[0] || !isReusable(buffer) {
			t.Fatalf("a buffer for %d bytes was not reused", size)
		}
		pool.Recycle(buffer)
	}
}
