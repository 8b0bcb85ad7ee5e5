package engine

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/table"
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

// putReport writes a meter's reading and its state. A value has a run ID, a version, the meter and the reading's index.
func (w *meterWorkload) putReport(memtable *Memtable) {
	meter, readingIndex := uint32(w.drawIndex(metersPerRange)), uint32(w.drawIndex(10)/9)
	putDigits(w.historyKey[len(w.historyKey)-4:][:2], 2*readingIndex)
	for kind, key := range [][]byte{w.historyKey, w.stateKey} {
		putDigits(key[11:15], meter)
		binary.LittleEndian.PutUint64(w.value[:], 0x8c3f5a71d2e9b604)
		binary.LittleEndian.PutUint32(w.value[8:], 1+readingIndex*uint32(kind))
		binary.LittleEndian.PutUint32(w.value[12:], 4920000+meter)
		binary.LittleEndian.PutUint32(w.value[16:], readingIndex*uint32(1-kind))
		w.value[20] = byte(kind)
		for i := 64; i < len(w.value); i += 8 {
			binary.LittleEndian.PutUint64(w.value[i:], w.random.Uint64())
		}
		memtable.Put(key, w.value[:])
	}
}

func (w *meterWorkload) createMemtables(memtableCount, recordCount int) []*Memtable {
	memtables := make([]*Memtable, memtableCount)
	for i := range memtables {
		memtables[i] = NewMemtable(1)
	}
	for range memtableCount * recordCount / 2 {
		w.putReport(memtables[w.drawIndex(memtableCount)])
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

// BenchmarkPut times the two puts of a report, including their generation. A leader also serves 30 gets per 1,000 puts.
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
				workload.putReport(memtables[rangeIndex])
				if role == "leader" && i%17 == 0 {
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

// BenchmarkBuildTables is BenchmarkFlush without the file.
func BenchmarkBuildTables(b *testing.B) {
	memtables := newMeterWorkload().createMemtables(8*tablesPerFile, recordsPerMemtable)
	for _, role := range []string{"follower", "leader"} {
		b.Run(role, func(b *testing.B) {
			writer := table.NewWriter(io.Discard, table.HotOptions)
			writer.SetOmitsPrefixes(role == "follower")
			var storedBytes, entryCount int64
			for i := 0; b.Loop(); i++ {
				snapshot, next := memtables[i%len(memtables)].Snapshot(), memtables[(i+1)%len(memtables)].Snapshot()
				requireNoError(b, writer.AddAll(snapshot.SortForFlush(keyspace.Span{Start: "m/0123/", End: "m/0123/00009"}, &next)))
				info, err := writer.Finish()
				requireNoError(b, err)
				storedBytes, entryCount = storedBytes+info.Size, entryCount+info.EntryCount
			}
			reportPerRecord(b, recordsPerMemtable)
			b.ReportMetric(float64(storedBytes)/float64(entryCount), "B/entry")
		})
	}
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

// createWideMemtable returns a memtable of the sparse layout, whose range has 17 regions of 10,000 meters.
func createWideMemtable(random *rand.Rand) *Memtable {
	memtable, value := NewMemtable(1), make([]byte, 128)
	for range wideRecordCount / 2 {
		meter := 1230000 + random.IntN(170000)
		memtable.Put(fmt.Appendf(nil, "m/%04d/%08d/h/20270106/120000", meter/10000, meter), value)
		memtable.Put(fmt.Appendf(nil, "m/%04d/%08d/state", meter/10000, meter), value)
	}
	return memtable
}

const wideRecordCount = 24000

func BenchmarkSortWide(b *testing.B) {
	memtables, random := make([]*Memtable, 50), rand.New(rand.NewPCG(1, 1))
	for i := range memtables {
		memtables[i] = createWideMemtable(random)
	}
	for i := 0; b.Loop(); i++ {
		locationPool.Recycle(sortRecords(&memtables[i%len(memtables)].arena, arenaPosition{}, keyspace.Span{}, func() {}).locations)
	}
	reportPerRecord(b, wideRecordCount)
}

// BenchmarkGetWide reads random meters from the 12 tables of one of 20 such ranges.
func BenchmarkGetWide(b *testing.B) {
	store, random := openDiskStore(b, Options{}), rand.New(rand.NewPCG(1, 1))
	memtables, versions := make([]*Memtable, 12), make([]*Version, 20)
	for i := range memtables {
		memtables[i] = createWideMemtable(random)
	}
	for i := range versions {
		versions[i] = flushMemtables(b, store, memtables)
	}
	var key []byte
	for b.Loop() {
		meter := 1230000 + random.IntN(170000)
		key = fmt.Appendf(key[:0], "m/%04d/%08d/state", meter/10000, meter)
		_, _, err := versions[random.IntN(len(versions))].Get(key)
		requireNoError(b, err)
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
		_, _, _ = versions[i].Get([]byte("m/0123/00009998/state"))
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
