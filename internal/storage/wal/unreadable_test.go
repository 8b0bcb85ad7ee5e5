package wal

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// unreadableFS fails the reads of the files whose names end in suffix, remainingCount times.
type unreadableFS struct {
	vfs.FS
	suffix         string
	remainingCount int
}

type unreadableFile struct {
	vfs.File
	disk *unreadableFS
}

func (d *unreadableFS) wrapFile(name string, open func(string) (vfs.File, error)) (vfs.File, error) {
	file, err := open(name)
	if err == nil && strings.HasSuffix(name, d.suffix) {
		file = unreadableFile{file, d}
	}
	return file, err
}

func (d *unreadableFS) Open(name string) (vfs.File, error)   { return d.wrapFile(name, d.FS.Open) }
func (d *unreadableFS) Create(name string) (vfs.File, error) { return d.wrapFile(name, d.FS.Create) }

func (f unreadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.disk.remainingCount--; f.disk.remainingCount >= 0 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f unreadableFile) ReadSynced(buffer []byte) error {
	_, err := f.ReadAt(buffer, 0)
	return err
}

func TestOnlyLastingReadErrorOnWorkingDiskIsCorruption(t *testing.T) {
	for name, test := range map[string]struct {
		disk      unreadableFS
		isCorrupt bool
	}{
		"lost block":      {unreadableFS{suffix: ".log", remainingCount: 1000}, true},
		"passing failure": {unreadableFS{suffix: ".log", remainingCount: rereadCount + 1}, false},
		"failing disk":    {unreadableFS{remainingCount: 1000}, false},
	} {
		requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
			test.disk.FS, _ = writeRecycledLog(t, p)
			if _, err := readLog(p, &test.disk); !errors.Is(err, syscall.EIO) || errors.Is(err, codec.ErrCorrupt) != test.isCorrupt {
				t.Errorf("%s: the error is %v, expected EIO and corruption %t", name, err, test.isCorrupt)
			}
		}))
	}
}
