package bytepool

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestBuffersKeepTheirContentsAndShareNoMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var buffers [4][]byte
	for range 300 {
		index := random.IntN(len(buffers))
		if len(buffers[index]) > 4*maxOwnedBytes {
			if buffers[index] = Reset(buffers[index]); cap(buffers[index]) > maxOwnedBytes {
				t.Fatalf("Reset kept %d bytes, expected at most %d", cap(buffers[index]), maxOwnedBytes)
			}
		}
		size := random.IntN(1 << random.IntN(23))
		grown := Grow(buffers[index], size)
		if len(grown) != len(buffers[index]) || cap(grown)-len(grown) < size {
			t.Fatalf("Grow by %d returned length %d and capacity %d for length %d", size, len(grown), cap(grown), len(buffers[index]))
		}
		buffers[index] = append(grown, bytes.Repeat([]byte{byte(index + 1)}, size)...)
		for owner, buffer := range buffers {
			if bytes.Count(buffer, []byte{byte(owner + 1)}) != len(buffer) {
				t.Fatalf("buffer %d has bytes that its owner did not write", owner)
			}
		}
	}
}
