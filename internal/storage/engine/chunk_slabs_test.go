package engine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"
)

func TestSlabChunksAreDisjointAndReused(t *testing.T) {
	var pool slabPool
	var chunks [][]byte
	random, addresses := rand.New(rand.NewPCG(1, 2)), map[*byte]bool{}
	recycleRandomChunk := func() {
		index := random.IntN(len(chunks))
		if chunk := chunks[index]; bytes.Count(chunk, chunk[:1]) != slabChunkSize {
			t.Fatalf("another user has written to a chunk of the byte %d", chunk[0])
		}
		pool.recycleChunk(chunks[index])
		chunks = slices.Delete(chunks, index, index+1)
	}
	const slabCount = 8
	for round := range 20 {
		for len(chunks) < slabCount*slabChunkCount {
			chunk := append(pool.takeChunk(), bytes.Repeat([]byte{byte(random.Uint32())}, slabChunkSize)...)
			chunks, addresses[unsafe.SliceData(chunk)] = append(chunks, chunk), true
		}
		if len(addresses) != len(chunks) {
			t.Fatalf("round %d: the pool has returned %d different chunks, expected %d", round, len(addresses), len(chunks))
		}
		for range len(chunks) / 2 {
			recycleRandomChunk()
		}
	}
	for len(chunks) > 0 {
		recycleRandomChunk()
	}
	if len(pool.partial) != 0 {
		t.Errorf("the pool holds %d slabs without a used chunk, expected 0", len(pool.partial))
	}
}

func TestSlabsDrainWhenTheirUseFalls(t *testing.T) {
	var pool slabPool
	var chunks [][]byte
	for range 20 * slabChunkCount {
		chunks = append(chunks, pool.takeChunk())
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(chunks), func(i, j int) { chunks[i], chunks[j] = chunks[j], chunks[i] })
	for _, chunk := range chunks[2*slabChunkCount:] {
		pool.recycleChunk(chunk)
	}
	// Each flush frees a part of the remaining chunks, which new memtables then replace.
	for range 10 {
		for flushed := range slices.Chunk(chunks[:2*slabChunkCount], slabChunkCount/2) {
			for _, chunk := range flushed {
				pool.recycleChunk(chunk)
			}
			for i := range flushed {
				flushed[i] = pool.takeChunk()
			}
		}
	}
	if len(pool.partial) > 4 {
		t.Errorf("the chunks of 2 slabs are spread over %d partly used ones, expected at most 4", len(pool.partial))
	}
}

func TestOnlySlabChunksHaveTheirCapacity(t *testing.T) {
	for size := slabChunkSize / 2; size <= slabChunkSize; size++ {
		if cap(slices.Grow([]byte(nil), size)) == slabChunkSize {
			t.Fatalf("an allocation of %d bytes has the capacity of a slab's chunk", size)
		}
	}
}
