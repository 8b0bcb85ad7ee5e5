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
