package kafkasink

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// Larger batches cost more CPU time and memory (journal/kafka-sink.md).
	maxBatchRecordCount = 4 << 10
	// maxBatchSize ends a batch early if its templates expand the records.
	maxBatchSize = 4 << 20
	// A batch keeps the memory of at most maxExcessFactor times its records, or times minRetainedWriteCount.
	maxExcessFactor, minRetainedWriteCount = 8, 32
)

// batch holds the writes of consecutive records of one partition, divided into rounds. It has no I/O.
//
// The writes of one round run concurrently, and a round starts once all of the previous one have succeeded. Two writes
// of a key share a round only if they commute; otherwise the later record has a later round. So a retry never puts an
// earlier record after a later one.
type batch struct {
	renderer *renderer
	seed     maphash.Seed
	// buffer holds the requests' keys and values.
	buffer []byte
	// writes never grows past its capacity, since rounds and keyUses point into it.
	writes  []recordWrite
	rounds  [][]*recordWrite
	keyUses []keyUse
	// lastUses has the index in keyUses of the last use of each key's hash.
	lastUses map[uint64]int32

	// checkRequest, unless it is nil, returns the cause if a request makes its record bad.
	checkRequest func(*kv.Request) error
	badRecords   []badRecord
	ignoredCount int
}

// recordWrite is the write of one record.
type recordWrite struct {
	operation  router.Operation
	roundIndex int
	// isSuperseded is set if a later write of the round overwrites this one entirely, so that it need not be sent.
	isSuperseded bool
}

// keyUse is one mutation of a write.
type keyUse struct {
	write      *recordWrite
	key, value []byte
	// highestValue is the last value with the highest version among this and the preceding newest-wins puts of key.
	highestValue []byte
	keyHash      uint64
	condition    kv.Condition
	isDelete     bool
}

type badRecord struct {
	record *kgo.Record
	cause  error
}

func newBatch(m *mapping) *batch {
	return &batch{renderer: m.newRenderer(), seed: maphash.MakeSeed(), lastUses: map[uint64]int32{}}
}

// loadRecords replaces the contents by the first recordCount records. With stopsAtBadRecord, those end before the
// first bad one, which is then in badRecords.
func (b *batch) loadRecords(records []*kgo.Record, stopsAtBadRecord bool) (recordCount int) {
	records = records[:min(len(records), maxBatchRecordCount)]
	b.reset(len(records))
	for index, record := range records {
		if len(b.buffer) >= maxBatchSize {
			return index
		}
		err := b.addRecord(record)
		if err == nil {
			continue
		}
		b.badRecords = append(b.badRecords, badRecord{record, err})
		if stopsAtBadRecord {
			return index
		}
	}
	return len(records)
}

func (b *batch) reset(recordCount int) {
	// Otherwise each of many partitions could keep the memory of a full batch for a few records.
	if cap(b.writes) > maxExcessFactor*max(recordCount, minRetainedWriteCount) {
		checkRequest := b.checkRequest
		*b = *newBatch(b.renderer.mapping)
		b.checkRequest = checkRequest
	}
	b.buffer = b.buffer[:0]
	b.writes = slices.Grow(b.writes[:0], recordCount)
	b.rounds = b.rounds[:0]
	b.keyUses = b.keyUses[:0]
	clear(b.lastUses)
	b.badRecords = nil
	b.ignoredCount = 0
}

func (b *batch) addRecord(record *kgo.Record) error {
	if record.Attrs.IsControl() {
		return nil
	}
	mutations, err := b.renderer.renderRecord(record)
	if err != nil {
		return err
	}
	if len(mutations) == 0 {
		b.ignoredCount++
		return nil
	}
	request, err := b.newRequest(mutations)
	if err != nil {
		return err
	}
	write := &b.writes[:len(b.writes)+1][len(b.writes)]
	*write = recordWrite{operation: router.Operation{Request: request}}
	if b.checkRequest != nil {
		if err := b.checkRequest(&write.operation.Request); err != nil {
			return err
		}
	}
	b.writes = b.writes[:len(b.writes)+1]
	b.assignRound(write)
	return nil
}

// newRequest copies mutations into the buffer. A single one is no atomic write, so it needs no key group.
func (b *batch) newRequest(mutations []kv.Mutation) (kv.Request, error) {
	if len(mutations) == 1 {
		mutation := mutations[0]
		mutation.Key = b.copyBytes(mutation.Key)
		mutation.Value = b.copyBytes(mutation.Value)
		return mutation.NewRequest(), nil
	}
	for index := range mutations {
		mutations[index].IsCorrecting = mutations[index].Condition.IsNewer()
	}
	request, err := kv.NewAtomicRequest(b.buffer[len(b.buffer):], mutations)
	// If the request is already at the buffer's end, these only extend the buffer over it.
	request.Value = b.copyBytes(request.Value)
	request.Key = b.copyBytes(request.Key)
	return request, err
}

func (b *batch) copyBytes(data []byte) []byte {
	b.buffer = append(b.buffer, data...)
	return b.buffer[len(b.buffer)-len(data) : len(b.buffer) : len(b.buffer)]
}

// assignRound puts write into the first round that keeps the order of each of its keys.
func (b *batch) assignRound(write *recordWrite) {
	cursor := write.operation.Request.OpenMutations()
	for cursor.Next() {
		use := keyUse{
			write: write, key: cursor.Key, value: cursor.Value, highestValue: cursor.Value,
			keyHash: maphash.Bytes(b.seed, cursor.Key), condition: cursor.Condition, isDelete: cursor.IsDelete,
		}
		if index, isUsed := b.lastUses[use.keyHash]; isUsed {
			previous := &b.keyUses[index]
			roundIndex := previous.write.roundIndex
			switch {
			case use.canSupersede(previous):
				previous.write.isSuperseded = true
			case !use.commutesWith(previous):
				roundIndex++
			case use.condition.IsNewer() && compareVersions(use.condition, use.value, previous.highestValue) < 0:
				use.highestValue = previous.highestValue
			}
			write.roundIndex = max(write.roundIndex, roundIndex)
		}
		b.lastUses[use.keyHash] = int32(len(b.keyUses))
		b.keyUses = append(b.keyUses, use)
	}
	for len(b.rounds) <= write.roundIndex {
		b.rounds = slices.Grow(b.rounds, 1)[:len(b.rounds)+1]
		b.rounds[len(b.rounds)-1] = b.rounds[len(b.rounds)-1][:0]
	}
	b.rounds[write.roundIndex] = append(b.rounds[write.roundIndex], write)
}

// commutesWith reports whether the key ends with the same value in either order. findTies settles the equal versions
// of single puts.
func (u *keyUse) commutesWith(previous *keyUse) bool {
	switch {
	case !bytes.Equal(u.key, previous.key):
		return false // Only the hashes are equal, and the key's real predecessor may be in the same round.
	case u.condition != previous.condition || u.isDelete != previous.isDelete:
		return false
	case u.condition.IsNewer() && u.write.operation.Request.Kind == kv.KindAtomic:
		return !isCorrection(&kv.Mutation{Condition: u.condition, Value: u.value}, previous.highestValue)
	case u.condition.IsNewer():
		return true
	}
	return bytes.Equal(u.value, previous.value)
}

// canSupersede keeps a key with many plain puts from costing a round for each.
func (u *keyUse) canSupersede(previous *keyUse) bool {
	return u.isPlainWrite() && previous.isPlainWrite() && bytes.Equal(u.key, previous.key)
}

func (u *keyUse) isPlainWrite() bool {
	return u.condition == kv.ConditionNone && u.write.operation.Request.Kind != kv.KindAtomic
}

// isSkipped reports whether the store has left out the newest-wins put at mutationIndex of the finished write.
func (w *recordWrite) isSkipped(mutationIndex int) bool {
	if w.operation.Request.Kind == kv.KindAtomic {
		return w.operation.Response.GetSkipped().Contains(mutationIndex)
	}
	return w.operation.Response.Status == kv.StatusConditionFailed
}

// findTies returns the newest-wins puts of a finished round that may have lost only to an equal version: for each key
// the last put with the round's highest version, if that was skipped and is not correcting. It also counts all
// skipped puts.
func findTies(round []*recordWrite) (ties []kv.Mutation, skippedCount int) {
	type candidate struct {
		mutation  kv.Mutation
		isSkipped bool
	}
	candidates := map[string]*candidate{}
	for _, write := range round {
		if !write.hasSkippedPut() {
			continue
		}
		for cursor := write.operation.Request.OpenMutations(); cursor.Next(); {
			if write.isSkipped(cursor.Index) {
				skippedCount++
				candidates[string(cursor.Key)] = &candidate{mutation: cursor.Mutation}
			}
		}
	}
	if skippedCount == 0 {
		return nil, 0
	}
	for _, write := range round {
		for cursor := write.operation.Request.OpenMutations(); cursor.Next(); {
			best := candidates[string(cursor.Key)]
			if best != nil && compareVersions(cursor.Condition, cursor.Value, best.mutation.Value) >= 0 {
				*best = candidate{cursor.Mutation, write.isSkipped(cursor.Index)}
			}
		}
	}
	for _, best := range candidates {
		if best.isSkipped && !best.mutation.IsCorrecting {
			ties = append(ties, best.mutation)
		}
	}
	return ties, skippedCount
}

func (w *recordWrite) hasSkippedPut() bool {
	return w.operation.Response.Status == kv.StatusConditionFailed || w.operation.Response.GetSkipped() != 0
}

func compareVersions(condition kv.Condition, left, right []byte) int {
	size := condition.GetVersionSize()
	return bytes.Compare(left[:min(size, len(left))], right[:min(size, len(right))])
}

// isCorrection reports whether the skipped put has the version of storedValue, but another value.
func isCorrection(put *kv.Mutation, storedValue []byte) bool {
	return compareVersions(put.Condition, put.Value, storedValue) == 0 && !bytes.Equal(put.Value, storedValue)
}
