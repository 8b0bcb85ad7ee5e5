package engine

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// writeUnsynced truncates or creates the file at name, as cp does.
func (f *twoTableFile) writeUnsynced(name string, data []byte) {
	file, err := f.disk.Create(name)
	requireNoError(f.t, err)
	_, err = file.WriteAt(data, 0)
	requireNoError(f.t, errors.Join(err, file.Close()))
}

func (f *twoTableFile) restoreFiles(intactCount int) {
	requireNoError(f.t, f.store.RestoreFiles(acceptDirectory))
	f.requireIntactTables(intactCount)
	requireNoError(f.t, f.store.RestoreFiles(func() error { return errors.New("the second check found a change") }))
}

// requireDurableTables crashes several clones, since a crash keeps a random part of the unsynced updates.
func (f *twoTableFile) requireDurableTables() {
	for range 20 {
		crashed := *f
		crashed.disk = f.disk.Clone()
		crashed.disk.Crash()
		options := f.store.options
		options.FS = crashed.disk
		var err error
		crashed.store, _, err = OpenStore(options, [][]Reference{f.references})
		requireNoError(f.t, err)
		crashed.requireIntactTables(len(f.references))
	}
}

func TestLostTablesAreIntactAfterRewrite(t *testing.T) {
	for name, loseTables := range map[string]func(f *twoTableFile){
		"emptied":   func(f *twoTableFile) { f.truncateFile(0); f.restoreFiles(0) },
		"truncated": func(f *twoTableFile) { f.truncateFile(len(f.content) - 1); f.restoreFiles(1) },
		"absent at the start": func(f *twoTableFile) {
			f.restartStore(firstFilePath, firstLinkPath)
			f.restoreFiles(0)
		},
	} {
		for _, isNewInode := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isNewInode=%t", name, isNewInode), func(t *testing.T) {
				runWithTwoTableFile(t, func(f *twoTableFile) {
					loseTables(f)
					// A copy in progress has its final size, and zeros after the first table.
					partial := slices.Clone(f.content)
					clear(partial[f.references[1].Offset:])
					for index, data := range [][]byte{partial, f.content} {
						if isNewInode {
							f.removeFile(firstFilePath)
						}
						f.writeUnsynced(firstFilePath, data)
						f.restoreFiles(index + 1)
					}
					if f.store.HasDamagedFiles() {
						t.Error("HasDamagedFiles is true after the rewrite")
					}
					requireAllocatedBytes(t, f.store, f.disk, roundUpToPage(int64(len(f.content))))
					f.requireDurableTables()
				})
			})
		}
	}
}

func TestLostTablesStayLostAfterExtensionWithZeros(t *testing.T) {
	runWithTwoTableFile(t, func(f *twoTableFile) {
		for intactCount, size := range slices.Backward([]int64{0, f.references[1].Offset + 1}) {
			f.truncateFile(int(size))
			f.restoreFiles(intactCount)
			f.truncateFile(len(f.content))
			f.restoreFiles(intactCount)
			f.removeFile(firstFilePath)
			f.restoreFiles(intactCount)
		}
	})
}

func TestReplacementIsSyncedBeforeLinkIsReplaced(t *testing.T) {
	for _, isStart := range []bool{false, true} {
		t.Run(fmt.Sprint("isStart=", isStart), func(t *testing.T) {
			runWithTwoTableFile(t, func(f *twoTableFile) {
				f.removeFile(firstFilePath)
				f.writeUnsynced(firstFilePath, f.content)
				if isStart {
					var err error
					f.store, _, err = OpenStore(f.store.options, [][]Reference{f.references})
					requireNoError(t, err)
				}
				f.restoreFiles(2)
				f.requireDurableTables()
			})
		})
	}
}

func TestCorruptTableInCopiedDirectoryAffectsNoOtherTable(t *testing.T) {
	runWithTwoTableFile(t, func(f *twoTableFile) {
		f.content[10] ^= 1
		f.replaceFile(firstFilePath, f.content)
		f.replaceFile(firstLinkPath, f.content)
		f.restartStore()
		if err := f.store.VerifyTable(f.references[0]); !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("VerifyTable returned %v, expected ErrCorrupt", err)
		}
		requireNoError(t, errors.Join(f.store.CheckReferences(f.references[1:]), f.store.VerifyTable(f.references[1])))
	})
}

// createOlderCopy returns the content from before a flush put the first table into a dead extent.
func (f *twoTableFile) createOlderCopy() []byte {
	older := slices.Clone(f.content)
	clear(older[:f.references[1].Offset])
	return older
}

func TestOlderCopyRestoresEachTableThatItHas(t *testing.T) {
	for _, isNewInode := range []bool{false, true} {
		t.Run(fmt.Sprint("isNewInode=", isNewInode), func(t *testing.T) {
			runWithTwoTableFile(t, func(f *twoTableFile) {
				f.truncateFile(0)
				f.restoreFiles(0)
				if isNewInode {
					f.removeFile(firstFilePath)
				}
				f.writeUnsynced(firstFilePath, f.createOlderCopy())
				requireNoError(t, f.store.RestoreFiles(acceptDirectory))
				if err := f.store.CheckReferences(f.references[:1]); !errors.Is(err, codec.ErrCorrupt) {
					t.Errorf("CheckReferences of the newer table returned %v, expected ErrCorrupt", err)
				}
				requireNoError(t, f.store.CheckReferences(f.references[1:]))
				requireNoError(t, compareVersion(f.store.NewVersion(f.references[1:]), f.entries[1]))
				requireNoError(t, f.store.RestoreFiles(func() error { return errors.New("the second check found a change") }))
			})
		})
	}
}

func TestOlderCopyIsMergedWithTheDamagedOriginal(t *testing.T) {
	truncateFile := func(f *twoTableFile) { f.truncateFile(len(f.content) - 1) }
	for name, test := range map[string]struct {
		damageFile func(f *twoTableFile)
		isStopped  bool
	}{
		"unreported truncation": {damageFile: truncateFile},
		"reported truncation":   {damageFile: func(f *twoTableFile) { truncateFile(f); f.restoreFiles(1) }},
		"truncation without a link": {damageFile: func(f *twoTableFile) {
			truncateFile(f)
			f.removeFile(firstLinkPath)
		}},
		"truncation while stopped": {damageFile: truncateFile, isStopped: true},
		"corruption while stopped": {isStopped: true, damageFile: func(f *twoTableFile) {
			f.truncateFile(int(f.references[1].Offset))
			f.truncateFile(len(f.content))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTwoTableFile(t, func(f *twoTableFile) {
				test.damageFile(f)
				f.replaceFile(firstFilePath, f.createOlderCopy())
				if test.isStopped {
					f.restartStore()
				}
				f.restoreFiles(2)
				f.requireDurableTables()
			})
		})
	}
}

func TestOlderCopyUnderTheNameOfAnIntactFileLosesNoTable(t *testing.T) {
	runWithTwoTableFile(t, func(f *twoTableFile) {
		f.replaceFile(firstFilePath, f.createOlderCopy())
		f.restoreFiles(2)
		f.requireDurableTables()
	})
}
