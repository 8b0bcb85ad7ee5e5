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

func TestWriteTableShrinksAfterABacklog(t *testing.T) {
	const backlogCount = 50_000
	var table writeTable
	addWrite := func(number uint64) *pendingWrite {
		keyHash := number * 0x9e3779b97f4a7c15
		write := table.takeUnused(keyHash)
		*write = pendingWrite{keyHash: keyHash}
		if previous := table.replaceNewest(write); previous != nil && number != 0 {
			t.Fatalf("write %d has a predecessor, expected none", number)
		}
		return write
	}
	stalled := addWrite(0)
	var backlog []*pendingWrite
	for number := range uint64(backlogCount) {
		backlog = append(backlog, addWrite(1+number))
	}
	for _, write := range backlog {
		table.releaseWrite(write)
	}
	for number := range uint64(discardInterval * backlogCount) {
		table.releaseWrite(addWrite(1 + number))
	}
	if count := len(table.unused) + len(table.released); count > maxIdleWriteCount+2 || len(table.slots) > sparseSlotDivisor*(count+1) {
		t.Errorf("the table keeps %d writes in %d slots, expected about %d writes", count, len(table.slots), maxIdleWriteCount)
	}
	if previous := table.replaceNewest(new(pendingWrite)); previous != stalled {
		t.Error("the table has lost the pending write")
	}
}
