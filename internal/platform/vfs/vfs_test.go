package vfs_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

var requireNoError = testcheck.RequireNoError

func createFile(t *testing.T, disk vfs.FS, name string, data []byte) vfs.File {
	t.Helper()
	file, err := disk.Create(name)
	requireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	_, err = file.WriteAt(data, 0)
	requireNoError(t, err)
	return file
}

func requireContents(t *testing.T, disk vfs.FS, name string, expected []byte) {
	t.Helper()
	actual, err := vfs.ReadFile(disk, name)
	requireNoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("%s has %d bytes that differ from the expected %d", name, len(actual), len(expected))
	}
}

func runOnBothImplementations(t *testing.T, test func(t *testing.T, disk vfs.FS)) {
	t.Run("memory", func(t *testing.T) { test(t, vfs.NewMemory(sched.NewReal())) })
	t.Run("os", func(t *testing.T) {
		disk, err := vfs.OpenOS(t.TempDir() + "/new/data")
		requireNoError(t, err)
		defer disk.Close()
		test(t, disk)
	})
}

func TestFileOperations(t *testing.T) {
	runOnBothImplementations(t, func(t *testing.T, disk vfs.FS) {
		data := bytes.Repeat([]byte("abc"), 5000)
		file := createFile(t, disk, "file", data)
		if count, err := file.ReadAt(make([]byte, 10), 14996); count != 4 || !errors.Is(err, io.EOF) {
			t.Errorf("a read across the end returned %d, %v", count, err)
		}
		if runtime.GOOS == "linux" {
			requireNoError(t, file.PunchHole(100, 2*vfs.BlockSize))
			clear(data[vfs.BlockSize : 2*vfs.BlockSize])
		}
		requireNoError(t, file.Truncate(9000))
		requireNoError(t, file.Truncate(15000))
		clear(data[9000:])
		requireNoError(t, file.Sync())
		requireContents(t, disk, "file", data)
		synced := make([]byte, len(data))
		if requireNoError(t, file.ReadSynced(synced)); !bytes.Equal(synced, data) {
			t.Error("ReadSynced returned other data than ReadAt")
		}
		createFile(t, disk, "file", nil)
		requireContents(t, disk, "file", nil)
	})
}

func TestDirectoryOperations(t *testing.T) {
	runOnBothImplementations(t, func(t *testing.T, disk vfs.FS) {
		requireNoError(t, disk.CreateDirectory("a/b"))
		requireNoError(t, vfs.ReplaceFile(disk, "a/b/file", []byte("old")))
		requireNoError(t, vfs.ReplaceFile(disk, "a/b/file", []byte("new")))
		requireNoError(t, disk.Rename("a/b", "moved"))
		requireContents(t, disk, "moved/file", []byte("new"))
		if names, err := disk.ListDirectory("."); err != nil || !slices.Equal(names, []string{"a", "moved"}) {
			t.Errorf("ListDirectory returned %v, %v", names, err)
		}
		if disk.Remove("moved") == nil {
			t.Error("Remove deleted a directory that is not empty")
		}
		requireNoError(t, disk.RemoveAll("moved"))
		requireNoError(t, disk.RemoveAll("moved"))
		if _, err := disk.Open("moved/file"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Open of a removed file returned %v", err)
		}
		if total, free, err := disk.GetSpace(); err != nil || free <= 0 || free > total {
			t.Errorf("GetSpace returned %d, %d, %v", total, free, err)
		}
	})
}

func TestOpenOSLocksDirectory(t *testing.T) {
	directory := t.TempDir()
	first, err := vfs.OpenOS(directory)
	requireNoError(t, err)
	if _, err := vfs.OpenOS(directory); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("the second OpenOS returned %v", err)
	}
	requireNoError(t, first.Close())
	second, err := vfs.OpenOS(directory)
	requireNoError(t, err)
	requireNoError(t, second.Close())
}

func TestCrashKeepsSyncedDataAndTearsOtherSectors(t *testing.T) {
	disk := vfs.NewMemory(sched.NewSimulation(1).NewProcess("disk"))
	const size = 4 * vfs.SectorSize
	synced := bytes.Repeat([]byte{1}, size)
	file := createFile(t, disk, "file", synced)
	requireNoError(t, errors.Join(file.Sync(), disk.SyncDirectory(".")))
	_, err := file.WriteAt(bytes.Repeat([]byte{2}, size), size)
	requireNoError(t, errors.Join(err, createFile(t, disk, "unlisted", synced).Sync()))

	survivingByteCounts, fileCounts := map[int]bool{}, map[int]bool{}
	for range 200 {
		crashed := disk.Clone()
		crashed.Crash()
		data, err := vfs.ReadFile(crashed, "file")
		if err != nil || !bytes.HasPrefix(data, synced) {
			t.Fatalf("the crash changed synced data; read error: %v", err)
		}
		crashed.Crash()
		requireContents(t, crashed, "file", data)
		survivingByteCounts[bytes.Count(data, []byte{2})], fileCounts[len(crashed.ListFiles())] = true, true
	}
	if len(survivingByteCounts) != 5 || len(fileCounts) != 2 {
		t.Errorf("crashes kept unsynced byte counts %v and file counts %v, expected 0 to 4 sectors and 1 or 2 files", survivingByteCounts, fileCounts)
	}
	disk.Crash()
	if err := file.Sync(); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("Sync after a crash returned %v", err)
	}
}

func TestReplaceFileIsAtomicAtEveryCrashPoint(t *testing.T) {
	disk := vfs.NewMemory(sched.NewSimulation(1).NewProcess("disk"))
	requireNoError(t, vfs.ReplaceFile(disk, "file", []byte("old")))
	disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, _ string) error {
		for range 20 {
			crashed := disk.Clone()
			crashed.Crash()
			if data, err := vfs.ReadFile(crashed, "file"); string(data) != "old" && string(data) != "new" {
				t.Fatalf("a crash before %s left %q, %v", operation, data, err)
			}
		}
		return nil
	}})
	requireNoError(t, vfs.ReplaceFile(disk, "file", []byte("new")))
	disk.Crash()
	requireContents(t, disk, "file", []byte("new"))
}

func TestMemoryFaults(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk := vfs.NewMemory(p)
		file := createFile(t, disk, "file", []byte{0})
		original := disk.Clone()
		requireNoError(t, disk.FlipBit("file", 3))
		requireContents(t, disk, "file", []byte{8})
		requireContents(t, original, "file", []byte{0})

		disk.SetFaults(vfs.Faults{Capacity: vfs.BlockSize})
		if count, err := file.WriteAt(make([]byte, 5000), 0); count != vfs.BlockSize || !errors.Is(err, vfs.ErrNoSpace) {
			t.Errorf("a write past the capacity returned %d, %v", count, err)
		}
		disk.SetFaults(vfs.Faults{IsStalled: true})
		p.GoAfter(time.Minute, func() { disk.SetFaults(vfs.Faults{ErrorRate: 1}) })
		if err := file.Sync(); !errors.Is(err, vfs.ErrInjected) || p.GetSimulation().GetElapsedTime() != time.Minute {
			t.Errorf("a stalled sync returned %v after %v", err, p.GetSimulation().GetElapsedTime())
		}
	}))
}

func TestPagesOfFailedSyncAreDurableOnlyIfWrittenAgain(t *testing.T) {
	data := bytes.Repeat([]byte{1}, 2*vfs.BlockSize)
	onlyCachedCount := 0
	for seed := range uint64(40) {
		disk := vfs.NewMemory(sched.NewSimulation(seed).NewProcess("disk"))
		file := createFile(t, disk, "file", data)
		disk.SetFaults(vfs.Faults{WriteBackErrorRate: 1})
		if err := file.Sync(); !errors.Is(err, vfs.ErrInjected) {
			t.Fatalf("Sync returned %v, expected ErrInjected", err)
		}
		disk.SetFaults(vfs.Faults{})
		synced := make([]byte, len(data))
		cached, err := vfs.ReadFile(disk, "file")
		requireNoError(t, errors.Join(err, file.Sync(), disk.SyncDirectory("."), file.ReadSynced(synced)))
		if bytes.Equal(cached, data) && !bytes.Equal(synced, data) {
			onlyCachedCount++
		}
		crashed := disk.Clone()
		crashed.Crash()
		requireContents(t, crashed, "file", synced)

		_, err = file.WriteAt(data, 0)
		requireNoError(t, errors.Join(err, file.Sync()))
		disk.Crash()
		requireContents(t, disk, "file", data)
	}
	if onlyCachedCount == 0 {
		t.Error("no seed left data that was readable but not durable")
	}
}

func TestCreateDirectorySyncsExistingDirectories(t *testing.T) {
	for seed := range uint64(20) {
		disk := vfs.NewMemory(sched.NewSimulation(seed).NewProcess("disk"))
		disk.SetFaults(vfs.Faults{WriteBackErrorRate: 1})
		if err := disk.CreateDirectory("a/b"); !errors.Is(err, vfs.ErrInjected) {
			t.Fatalf("CreateDirectory returned %v, expected ErrInjected", err)
		}
		disk.SetFaults(vfs.Faults{})
		requireNoError(t, disk.CreateDirectory("a/b"))
		disk.Crash()
		_, err := disk.ListDirectory("a/b")
		requireNoError(t, err)
	}
}
