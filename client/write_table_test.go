package client

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// The hashes collide often, in the whole value and in the slot index.
func TestWriteTableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table writeTable
	var pending []*pendingWrite
	newest := map[byte]*pendingWrite{}
	for step := range 200_000 {
		if len(pending) > random.IntN(300) {
			index := random.IntN(len(pending))
			write := pending[index]
			if pending = slices.Delete(pending, index, index+1); newest[write.buffer[0]] == write {
				delete(newest, write.buffer[0])
			}
			table.releaseWrite(write)
			continue
		}
		key := byte(random.Uint32())
		keyHash := ^uint64(key/2) * 3
		write := table.takeUnused(keyHash)
		*write = pendingWrite{buffer: []byte{key}, keyHash: keyHash}
		write.operation.Request.Key = write.buffer
		if previous := table.replaceNewest(write); previous != newest[key] {
			t.Fatalf("step %d: the newest write of key %d is %p, expected %p", step, key, previous, newest[key])
		}
		pending, newest[key] = append(pending, write), write
	}
}
