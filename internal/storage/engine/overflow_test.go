package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// memoryOverflowStore takes a second for each put.
type memoryOverflowStore struct {
	scheduler      sched.Scheduler
	targetFileSize int64
	files          map[FileID][]byte
	// failingPutNumber counts from 1.
	failingPutNumber, putCount, readCount int
	readErr                               error
}

func (s *memoryOverflowStore) GetTargetFileSize() int64 { return s.targetFileSize }

func (s *memoryOverflowStore) PutFile(id FileID, data []byte) error {
	s.scheduler.Sleep(time.Second)
	if s.putCount++; s.putCount == s.failingPutNumber {
		return errors.New("injected failure")
	}
	s.files[id] = slices.Clip(data)
	return nil
}

func (s *memoryOverflowStore) ReadFile(id FileID, buffer []byte, offset int64, _ bool) error {
	if s.readCount++; s.files[id] == nil {
		return codec.ErrCorrupt
	}
	copy(buffer, s.files[id][offset:][:len(buffer)])
	return s.readErr
}

func addOverflowStore(store *Store, targetFileSize int64) *memoryOverflowStore {
	bucket := &memoryOverflowStore{scheduler: store.options.Scheduler, targetFileSize: targetFileSize, files: map[FileID][]byte{}}
	store.options.Overflow = bucket
	return bucket
}

// copyTables copies 24 overlapping tables into writer, and returns their references and their merged entries.
func copyTables(t *testing.T, writer *OverflowWriter) (references []Reference, expected map[string]string, err error) {
	expected = map[string]string{}
	for i := range 24 {
		entries := createEntries(2400-100*i, uint64(i))
		copied, err := writer.CopyTable(writeFile(t, writer.store, entries)[0].GetReferences()[0])
		if err != nil {
			return references, nil, err
		}
		references = slices.Insert(references, 0, copied)
		maps.Copy(expected, entries)
	}
	return references, expected, writer.Finish()
}

func TestPackedOverflowTablesAreReadAfterRestart(t *testing.T) {
	for _, targetFileSize := range []int64{1, 64 << 10, 256 << 10, 32 << 20} {
		runWithStore(t, func(store *Store, _ *vfs.Memory) {
			bucket, startTime := addOverflowStore(store, targetFileSize), store.options.Scheduler.Now()
			references, expected, err := copyTables(t, store.NewOverflowWriter())
			requireNoError(t, err)
			maxFileCount, maxDuration := 1+SumBytes(references)/targetFileSize, time.Duration(2+len(bucket.files)/maxOverflowPutCount)*time.Second
			if duration := store.options.Scheduler.Now().Sub(startTime); int64(len(bucket.files)) > maxFileCount || duration > maxDuration {
				t.Errorf("target size %d: stored %d files in %v, expected at most %d in %v", targetFileSize, len(bucket.files), duration, maxFileCount, maxDuration)
			}
			restarted, versions, err := OpenStore(store.options, [][]Reference{references})
			requireNoError(t, err)
			for _, direction := range []table.Direction{table.Forward, table.Reverse} {
				bucket.readCount = 0
				requireNoError(t, compareIterator(restarted.NewIterator(references, deletion.Map{}, keyspace.Span{}, direction), expected, keyspace.Span{}, direction))
				if SumBytes(references) <= bufferedOverflowFileCount*targetFileSize && bucket.readCount != len(bucket.files) {
					t.Errorf("target size %d: %d reads, expected one for each of %d files", targetFileSize, bucket.readCount, len(bucket.files))
				}
			}
			requireNoError(t, compareVersion(versions[0], expected))
			clear(bucket.files)
			if entries := restarted.NewIterator(references, deletion.Map{}, keyspace.Span{}, table.Forward); entries.Next() || !errors.Is(entries.GetError(), codec.ErrCorrupt) {
				t.Errorf("target size %d: missing files gave error %v, expected corruption", targetFileSize, entries.GetError())
			}
		})
	}
}

func TestSequentialReaderReadsEachOverflowFileOnce(t *testing.T) {
	runWithStore(t, func(store *Store, _ *vfs.Memory) {
		bucket := addOverflowStore(store, 256<<10)
		references, _, err := copyTables(t, store.NewOverflowWriter())
		requireNoError(t, err)
		references = slices.Insert(references, 2, writeFile(t, store, createEntries(100, 1))[0].GetReferences()...)
		reader := store.NewSequentialReader(references)
		for _, reference := range references {
			data, middle := make([]byte, reference.Info.Size), reference.Info.Size/2
			requireNoError(t, errors.Join(reader.ReadTable(reference, data[:middle], 0), reader.ReadTable(reference, data[middle:], middle)))
			requireNoError(t, table.VerifyTable(reference.Info, bytes.NewReader(data)))
		}
		if bucket.readCount != len(bucket.files) {
			t.Errorf("%d reads, expected one for each of %d files", bucket.readCount, len(bucket.files))
		}
	})
}

func TestOverflowFileIsHeldUntilItsLastTableIsReleased(t *testing.T) {
	runWithStore(t, func(store *Store, _ *vfs.Memory) {
		addOverflowStore(store, 32<<20)
		writer := store.NewOverflowWriter()
		references, _, err := copyTables(t, writer)
		requireNoError(t, err)
		version := store.NewVersion(references[5:6])
		for step, release := range []func(){writer.Close, version.Release} {
			release()
			store.options.Scheduler.Sleep(time.Minute)
			if isHeld := store.HoldsFile(references[0].File); isHeld != (step == 0) {
				t.Errorf("HoldsFile returned %t after release %d of 2", isHeld, step+1)
			}
		}
	})
}

func TestAnyFailedPutFailsOverflowWriter(t *testing.T) {
	for _, putNumber := range []int{1, 12, 24} {
		runWithStore(t, func(store *Store, _ *vfs.Memory) {
			addOverflowStore(store, 1).failingPutNumber = putNumber
			writer := store.NewOverflowWriter()
			if _, _, err := copyTables(t, writer); !errors.Is(err, ErrOverflowUnavailable) {
				t.Errorf("the failure of put %d gave error %v, expected ErrOverflowUnavailable", putNumber, err)
			}
			writer.Close()
			store.options.Scheduler.Sleep(time.Minute)
			if slices.ContainsFunc(slices.Collect(maps.Keys(store.files)), FileID.IsOverflow) {
				t.Errorf("an overflow file is still held after the failure of put %d", putNumber)
			}
		})
	}
}

func TestClosedConnectionIsNoCorruptOverflowTable(t *testing.T) {
	runWithStore(t, func(store *Store, _ *vfs.Memory) {
		bucket := addOverflowStore(store, 32<<20)
		writer := store.NewOverflowWriter()
		defer writer.Close()
		references, _, err := copyTables(t, writer)
		requireNoError(t, err)
		bucket.readErr = fmt.Errorf("GET: %w", io.EOF)
		if err := store.VerifyTable(references[0]); !errors.Is(err, ErrOverflowUnavailable) || errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("VerifyTable returned %v, expected ErrOverflowUnavailable", err)
		}
	})
}
