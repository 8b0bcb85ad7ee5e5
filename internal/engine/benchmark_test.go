package engine

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/table"
)

// The shape of one node in the dense layout: a memory budget of about 1.5 GiB shared by 12,000 replicas.
const (
	denseRangeCount    = 12000
	metersPerRange     = 3333
	recordsPerMemtable = 600
	tablesPerFile      = 250
)

// meterWorkload generates the keys and half-random values of the meter benchmark without allocating.
type meterWorkload struct {
	random               *rand.PCG
	stateKey, historyKey []byte
	value                [128]byte
}

func newMeterWorkload() *meterWorkload {
	return &meterWorkload{random: rand.NewPCG(1, 0), stateKey: []byte("m/0123/00000000/state"), historyKey: []byte("m/0123/00000000/h/20270106/120000")}
}

func putDigits(digits []byte, number uint32) {
	for i := len(digits) - 1; i >= 0; i-- {
		digits[i], number = byte('0'+number%10), number/10
	}
}

func (w *meterWorkload) drawIndex(count int) int {
	return int(w.random.Uint64() >> 32 * uint64(count) >> 32)
}

func (w *meterWorkload) drawKey() []byte {
	bits := w.random.Uint64()
	key := w.stateKey
	if bits>>63 == 0 {
		key = w.historyKey
		putDigits(key[len(key)-2:], uint32(bits>>32)%12)
	}
	putDigits(key[11:15], uint32(bits)%metersPerRange)
	return key
}

func (w *meterWorkload) putRecord(memtable *Memtable) {
	for i := 64; i < len(w.value); i += 8 {
		binary.LittleEndian.PutUint64(w.value[i:], w.random.Uint64())
	}
	key := w.drawKey()
	copy(w.value[:], key)
	memtable.Put(key, w.value[:])
}

func (w *meterWorkload) createMemtables(memtableCount, recordCount int) []*Memtable {
	memtables := make([]*Memtable, memtableCount)
	for i := range memtables {
		memtables[i] = NewMemtable(1)
	}
	for range memtableCount * recordCount {
		w.putRecord(memtables[w.drawIndex(memtableCount)])
	}
	return memtables
}

func flushMemtables(b *testing.B, store *Store, memtables []*Memtable) *Version {
	writer, err := store.NewFileWriter()
	requireNoError(b, err)
	defer writer.Close()
	references := make([]Reference, len(memtables))
	for i, memtable := range memtables {
		references[i], _, err = writer.AddTable(memtable.Snapshot().NewIterator(keyspace.Span{}, table.Forward), 1, keyspace.Span{}, 0)
		requireNoError(b, err)
	}
	requireNoError(b, writer.Finish())
	return store.NewVersion(references)
}

func reportPerRecord(b *testing.B, recordCount int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/record")
}

// BenchmarkPut includes the generation of each record. A leader also serves 30 gets per 1,000 puts.
func BenchmarkPut(b *testing.B) {
	for _, role := range []string{"follower", "leader"} {
		b.Run(role, func(b *testing.B) {
			workload := newMeterWorkload()
			memtables := workload.createMemtables(denseRangeCount, 0)
			for i := 0; b.Loop(); i++ {
				rangeIndex := workload.drawIndex(denseRangeCount)
				if memtables[rangeIndex].recordCount == recordsPerMemtable {
					memtables[rangeIndex] = NewMemtable(1)
				}
				workload.putRecord(memtables[rangeIndex])
				if role == "leader" && i%33 == 0 {
					memtables[rangeIndex].Get(workload.drawKey())
				}
			}
		})
	}
}

// BenchmarkFlush sorts, compresses, writes and syncs memtables that are not in the processor's caches.
func BenchmarkFlush(b *testing.B) {
	store := openDiskStore(b, Options{})
	memtables := newMeterWorkload().createMemtables(8*tablesPerFile, recordsPerMemtable)
	var storedBytes, entryCount int64
	for i := 0; b.Loop(); i++ {
		version := flushMemtables(b, store, memtables[i%8*tablesPerFile:][:tablesPerFile])
		for _, reference := range version.GetReferences() {
			storedBytes, entryCount = storedBytes+reference.Bytes, entryCount+reference.Info.EntryCount
		}
		version.Release()
	}
	reportPerRecord(b, tablesPerFile*recordsPerMemtable)
	b.ReportMetric(float64(storedBytes)/float64(entryCount), "B/entry")
}

func BenchmarkSort(b *testing.B) {
	for _, recordCount := range []int{recordsPerMemtable, 100000} {
		b.Run(fmt.Sprint(recordCount), func(b *testing.B) {
			memtables := newMeterWorkload().createMemtables(1200000/recordCount, recordCount)
			for i := 0; b.Loop(); i++ {
				sortRecords(&memtables[i%len(memtables)].arena, arenaPosition{}, keyspace.Span{}, func() {})
			}
			reportPerRecord(b, recordCount)
		})
	}
}

func BenchmarkMergeTables(b *testing.B) {
	version := flushMemtables(b, openDiskStore(b, Options{}), newMeterWorkload().createMemtables(8, recordsPerMemtable))
	for b.Loop() {
		iterator := version.NewIterator(keyspace.Span{}, table.Forward)
		for iterator.Next() {
			iterator.GetEntry()
		}
		requireNoError(b, iterator.GetError())
	}
	reportPerRecord(b, 8*recordsPerMemtable)
}

// BenchmarkGet reads stored keys from ten tables in the page cache.
func BenchmarkGet(b *testing.B) {
	version := flushMemtables(b, openDiskStore(b, Options{}), newMeterWorkload().createMemtables(10, recordsPerMemtable))
	var keys [][]byte
	for iterator := version.NewIterator(keyspace.Span{}, table.Forward); iterator.Next(); {
		key, _, _ := iterator.GetEntry()
		keys = append(keys, []byte(string(key)))
	}
	for i := 0; b.Loop(); i++ {
		if _, presence, err := version.Get(keys[i*7919%len(keys)]); presence != table.Present {
			b.Fatalf("Get returned %d, %v", presence, err)
		}
	}
}

// BenchmarkGetMiss misses the 25 small tables of one of many ranges, none of which is in the CPU's cache.
func BenchmarkGetMiss(b *testing.B) {
	store, workload := openDiskStore(b, Options{}), newMeterWorkload()
	memtables, versions := workload.createMemtables(25, 40), make([]*Version, denseRangeCount/3)
	for i := range versions {
		versions[i] = flushMemtables(b, store, memtables)
		_, _, _ = versions[i].Get(workload.drawKey())
	}
	key, otherData := []byte("m/0123/00009999/state"), make([]byte, 256<<20)
	var elapsed time.Duration
	for b.Loop() {
		clear(otherData[workload.drawIndex(1<<10)<<18:][:1<<18])
		version, start := versions[workload.drawIndex(len(versions))], time.Now()
		if _, presence, err := version.Get(key); presence != table.Absent || err != nil {
			b.Fatalf("Get returned %d, %v", presence, err)
		}
		elapsed += time.Since(start)
	}
	b.ReportMetric(float64(elapsed.Nanoseconds())/float64(b.N), "ns/op")
}
