package engine

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// countResidentGets returns how many keys of expected reader answers, and checks their values.
func countResidentGets(t *testing.T, reader *ResidentReader, version *Version, expected map[string]string) (answerCount int) {
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		value, presence, isAnswered := reader.Get(version, []byte(key))
		if !isAnswered {
			continue
		}
		if answerCount++; presence != table.Present || string(value) != expected[key] {
			t.Errorf("Get(%q) returned %.20q with presence %d, expected %.20q", key, value, presence, expected[key])
		}
	}
	return answerCount
}

func TestResidentGetsNeverWaitForTheDisk(t *testing.T) {
	runWithStore(t, func(store *Store, disk *vfs.Memory) {
		entries, scheduler := createEntries(200, 1), store.options.Scheduler
		version := writeFile(t, store, entries)[0]
		disk.SetFaults(vfs.Faults{Latency: time.Second})
		var reader ResidentReader
		reader.SetStepLimit(1 << 20)
		startTime := scheduler.Now()
		if answerCount := countResidentGets(t, &reader, version, entries); answerCount < 100 || answerCount == len(entries) {
			t.Errorf("%d of %d gets were answered, expected those with cached pages", answerCount, len(entries))
		}
		store.openFiles.removeFile(version.references[0].File)
		if answerCount := countResidentGets(t, &reader, version, entries); answerCount > 0 {
			t.Errorf("%d gets were answered from a file that is not open", answerCount)
		}
		if elapsed := scheduler.Now().Sub(startTime); elapsed > 0 {
			t.Errorf("the gets waited for %v", elapsed)
		}
	})
}

func TestResidentGetsRespectTheirLimits(t *testing.T) {
	runWithStore(t, func(store *Store, _ *vfs.Memory) {
		small, large := createEntries(200, 1), map[string]string{}
		for key := range createEntries(20, 1) {
			large[key] = strings.Repeat("v", maxResidentReadSize)
		}
		versions := writeFile(t, store, small, large)
		var reader ResidentReader
		reader.SetStepLimit(40)
		if answerCount := countResidentGets(t, &reader, versions[0], small); answerCount == 0 || answerCount > 20 {
			t.Errorf("40 steps answered %d gets, expected 1 to 20", answerCount)
		}
		reader.SetStepLimit(1 << 20)
		if answerCount := countResidentGets(t, &reader, versions[1], large); answerCount > 0 {
			t.Errorf("%d gets decoded a block above %d bytes", answerCount, maxResidentReadSize)
		}
	})
}

// A newer table that is not in memory can overwrite or delete the key, so the search must not pass it.
func TestResidentGetDoesNotSkipAnUnreadableTable(t *testing.T) {
	runWithStore(t, func(store *Store, _ *vfs.Memory) {
		older := writeFile(t, store, createEntries(50, 1))[0]
		entries := createEntries(50, 2)
		newer := writeFile(t, store, entries)[0]
		version := store.NewVersion(slices.Concat(newer.references, older.references))
		store.openFiles.removeFile(newer.references[0].File)
		var reader ResidentReader
		reader.SetStepLimit(1 << 20)
		if answerCount := countResidentGets(t, &reader, version, entries); answerCount > 0 {
			t.Errorf("%d gets were answered without the newest table", answerCount)
		}
	})
}

// displacingReader removes its file from the cache during a read.
type displacingReader struct{ displaceFile func() }

func (r displacingReader) TryRead([]byte, int64) bool {
	r.displaceFile()
	return false
}

func TestResidentGetLeavesTheLastCloseToAnotherTask(t *testing.T) {
	runWithStore(t, func(store *Store, _ *vfs.Memory) {
		version := writeFile(t, store, createEntries(1, 1))[0]
		fileID := version.references[0].File
		handle := store.openFiles.entries[fileID]
		handle.resident = displacingReader{func() { store.openFiles.removeFile(fileID) }}
		var reader ResidentReader
		reader.SetStepLimit(10)
		reader.Get(version, []byte("00000"))
		if count := handle.holdCount.Load(); count != 1 {
			t.Errorf("the file has %d references when Get returns, expected 1", count)
		}
		store.options.Scheduler.Sleep(time.Millisecond)
		if count := handle.holdCount.Load(); count != 0 {
			t.Errorf("the file keeps %d references", count)
		}
	})
}
