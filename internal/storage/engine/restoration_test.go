package engine

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func acceptDirectory() error { return nil }

// twoTableFile is the first file of a Store.
type twoTableFile struct {
	t          *testing.T
	store      *Store
	disk       *vfs.Memory
	entries    []map[string]string
	references []Reference
	content    []byte
}

func runWithTwoTableFile(t *testing.T, test func(f *twoTableFile)) {
	runWithStore(t, func(store *Store, disk *vfs.Memory) {
		f := &twoTableFile{t: t, store: store, disk: disk, entries: []map[string]string{createEntries(300, 1), createEntries(300, 2)}}
		for _, version := range writeFile(t, store, f.entries...) {
			f.references = append(f.references, version.GetReferences()...)
		}
		var err error
		f.content, err = vfs.ReadFile(disk, firstFilePath)
		requireNoError(t, err)
		test(f)
	})
}

func (f *twoTableFile) replaceFile(name string, data []byte) {
	requireNoError(f.t, vfs.ReplaceFile(f.disk, name, data))
}

func (f *twoTableFile) removeFile(name string) { requireNoError(f.t, f.disk.RemoveAll(name)) }

func (f *twoTableFile) truncateFile(size int) {
	file, err := f.disk.Open(firstFilePath)
	requireNoError(f.t, err)
	requireNoError(f.t, errors.Join(file.Truncate(int64(size)), file.Sync(), file.Close()))
}

func (f *twoTableFile) refuseOperation(refused vfs.Operation, err error) {
	f.disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, _ string) error {
		if operation == refused {
			return err
		}
		return nil
	}})
}

// restartStore cuts the power, and removes the directories in removed before the start.
func (f *twoTableFile) restartStore(removed ...string) {
	f.store.options.Scheduler.Sleep(time.Second)
	f.disk.Crash()
	for _, name := range removed {
		f.removeFile(name)
	}
	var err error
	f.store, _, err = OpenStore(f.store.options, [][]Reference{f.references})
	requireNoError(f.t, err)
}

// requireIntactTables expects the first intactCount tables to be readable, and the others to be reported.
func (f *twoTableFile) requireIntactTables(intactCount int) {
	for i := range f.references {
		err := f.store.CheckReferences(f.references[i : i+1])
		if i < intactCount {
			requireNoError(f.t, errors.Join(err, compareVersion(f.store.NewVersion(f.references[i:i+1]), f.entries[i])))
		} else if !errors.Is(err, codec.ErrCorrupt) {
			f.t.Fatalf("CheckReferences of table %d returned %v, expected ErrCorrupt", i, err)
		}
	}
}

func TestChangedFileIsRestoredOrReported(t *testing.T) {
	closeFile := func(f *twoTableFile) { f.store.openFiles.removeFile(1) }
	for name, test := range map[string]struct {
		changeDisk  func(f *twoTableFile)
		intactCount int
		// needsRunningStore is set if only the descriptor or the inode number identifies the content.
		needsRunningStore bool
	}{
		"emptied":      {changeDisk: func(f *twoTableFile) { f.truncateFile(0) }},
		"truncated":    {changeDisk: func(f *twoTableFile) { f.truncateFile(len(f.content) - 1) }, intactCount: 1},
		"rotated":      {changeDisk: func(f *twoTableFile) { f.replaceFile(firstFilePath, nil) }, intactCount: 2},
		"shorter copy": {changeDisk: func(f *twoTableFile) { f.replaceFile(firstFilePath, f.content[:len(f.content)-1]) }, intactCount: 2},
		"longer file":  {changeDisk: func(f *twoTableFile) { f.replaceFile(firstFilePath, append([]byte{1}, f.content...)) }, intactCount: 2},
		"longer link":  {changeDisk: func(f *twoTableFile) { f.replaceFile(firstLinkPath, append([]byte{1}, f.content...)) }, intactCount: 2},
		"rotated link": {changeDisk: func(f *twoTableFile) { f.replaceFile(firstLinkPath, nil) }, intactCount: 2},
		"equal copy without other source": {intactCount: 2, changeDisk: func(f *twoTableFile) {
			f.replaceFile(firstFilePath, f.content)
			f.removeFile(firstLinkPath)
			closeFile(f)
		}},
		"other content of equal size": {intactCount: 2, changeDisk: func(f *twoTableFile) {
			f.replaceFile(firstFilePath, bytes.Repeat([]byte{1}, len(f.content)))
		}},
		"link with other content of equal size": {intactCount: 2, changeDisk: func(f *twoTableFile) {
			f.replaceFile(firstLinkPath, bytes.Repeat([]byte{1}, len(f.content)))
		}},
		"other content without other source": {needsRunningStore: true, changeDisk: func(f *twoTableFile) {
			f.replaceFile(firstFilePath, bytes.Repeat([]byte{1}, len(f.content)))
			f.removeFile(firstLinkPath)
			closeFile(f)
		}},
		"rotated without link": {intactCount: 2, needsRunningStore: true, changeDisk: func(f *twoTableFile) {
			f.replaceFile(firstFilePath, nil)
			f.removeFile("hot-links")
		}},
		"both directories deleted": {intactCount: 2, needsRunningStore: true, changeDisk: func(f *twoTableFile) {
			f.removeFile("hot")
			f.removeFile("hot-links")
		}},
		"deleted after a reported truncation": {intactCount: 1, changeDisk: func(f *twoTableFile) {
			f.truncateFile(len(f.content) - 1)
			requireNoError(f.t, f.store.RestoreFiles(acceptDirectory))
			f.removeFile(firstFilePath)
		}},
	} {
		for _, removed := range []string{"hot", "hot-links"} {
			t.Run(name+"/running/"+removed, func(t *testing.T) {
				runWithTwoTableFile(t, func(f *twoTableFile) {
					test.changeDisk(f)
					requireNoError(t, f.store.RestoreFiles(acceptDirectory))
					f.requireIntactTables(test.intactCount)
					requireNoError(t, f.store.RestoreFiles(func() error { return errors.New("the second check found a change") }))
					if test.intactCount > 0 {
						requireAllocatedBytes(t, f.store, f.disk, roundUpToPage(int64(len(f.content))))
						f.restartStore(removed)
						f.requireIntactTables(test.intactCount)
					}
				})
			})
		}
		if !test.needsRunningStore {
			t.Run(name+"/stopped", func(t *testing.T) {
				runWithTwoTableFile(t, func(f *twoTableFile) {
					test.changeDisk(f)
					f.restartStore()
					f.requireIntactTables(test.intactCount)
					f.restartStore("hot")
					f.requireIntactTables(test.intactCount)
				})
			})
		}
	}
}

func TestReadBeforeRestorationUsesLink(t *testing.T) {
	runWithTwoTableFile(t, func(f *twoTableFile) {
		f.replaceFile(firstFilePath, nil)
		f.store.openFiles.removeFile(1)
		f.requireIntactTables(2)
	})
}

func TestFileIsCopiedIfLinkFails(t *testing.T) {
	runWithTwoTableFile(t, func(f *twoTableFile) {
		f.refuseOperation(vfs.OperationLink, errors.ErrUnsupported)
		f.removeFile(firstFilePath)
		requireNoError(t, f.store.RestoreFiles(acceptDirectory))
		requireAllocatedBytes(t, f.store, f.disk, roundUpToPage(int64(len(f.content))))
		f.restartStore("hot-links")
		f.requireIntactTables(2)
	})
}

func TestStartWithoutDirectoryNeedsNoSpace(t *testing.T) {
	runWithTwoTableFile(t, func(f *twoTableFile) {
		f.refuseOperation(vfs.OperationCreate, vfs.ErrNoSpace)
		f.restartStore("hot")
		f.requireIntactTables(2)
		if _, err := f.store.NewFileWriter(); !errors.Is(err, vfs.ErrNoSpace) {
			t.Errorf("NewFileWriter returned %v, expected ErrNoSpace", err)
		}
		f.disk.SetFaults(vfs.Faults{})
		requireNoError(t, f.store.RestoreFiles(acceptDirectory))
		f.restartStore("hot-links")
		f.requireIntactTables(2)
	})
}

// A crash keeps a random part of the unsynced directory updates.
func TestFinishMakesLinkDurable(t *testing.T) {
	runWithTwoTableFile(t, func(f *twoTableFile) {
		for range 50 {
			crashed := f.disk.Clone()
			crashed.Crash()
			_, err := crashed.GetFileStatus(firstLinkPath)
			requireNoError(t, err)
		}
	})
}

func TestWriterFailsAfterTruncation(t *testing.T) {
	for _, operation := range []vfs.Operation{vfs.OperationSync, ""} {
		runWithStore(t, func(store *Store, disk *vfs.Memory) {
			writer, err := store.NewFileWriter()
			requireNoError(t, err)
			defer writer.Close()
			_, _, err = writer.AddTable(newEntryIterator(createEntries(10_000, 1)), 1, keyspace.Span{}, 0)
			requireNoError(t, err)
			disk.SetFaults(vfs.Faults{BeforeOperation: func(current vfs.Operation, _ string) error {
				if current != operation {
					return nil
				}
				return writer.handle.Truncate(0)
			}})
			if operation == "" {
				requireNoError(t, writer.handle.Truncate(0))
			}
			if writer.Finish() == nil {
				t.Errorf("Finish succeeded after a truncation before operation %q", operation)
			}
		})
	}
}

func TestWriterKeepsDescriptorOfRotatedFile(t *testing.T) {
	runWithStore(t, func(store *Store, disk *vfs.Memory) {
		writer, err := store.NewFileWriter()
		requireNoError(t, err)
		entries := createEntries(10, 1)
		reference, _, err := writer.AddTable(newEntryIterator(entries), 1, keyspace.Span{}, 0)
		requireNoError(t, errors.Join(err, vfs.ReplaceFile(disk, firstFilePath, nil), disk.Remove(firstLinkPath), writer.Finish()))
		version := store.NewVersion([]Reference{reference})
		writer.Close()
		requireNoError(t, errors.Join(store.RestoreFiles(acceptDirectory), compareVersion(version, entries)))
	})
}

func TestCheckRaisesNoFalseAlarm(t *testing.T) {
	for seed := range uint64(10) {
		requireNoError(t, sched.NewSimulation(seed).Run(func(p *sched.Process) {
			disk := vfs.NewMemory(p)
			disk.SetFaults(vfs.Faults{Latency: time.Millisecond, SyncLatency: 10 * time.Millisecond})
			store, _, err := OpenStore(Options{FS: disk, Directory: "hot", Scheduler: p, MaxOpenFiles: 2}, nil)
			requireNoError(t, err)
			p.Go(func() {
				for ; ; p.Sleep(time.Millisecond) {
					if err := store.RestoreFiles(func() error { return errors.New("the check found a change") }); err != nil {
						p.GetSimulation().Abort(fmt.Errorf("seed %d: %w", seed, err))
					}
				}
			})
			for range 40 {
				for _, version := range writeFile(t, store, createEntries(200, 1), createEntries(200, 2), createEntries(1, 3)) {
					p.Go(func() {
						p.Sleep(time.Duration(p.Random().Int64N(int64(200 * time.Millisecond))))
						version.Release()
					})
				}
			}
			requireAllocatedBytes(t, store, disk, 0)
		}))
	}
}
