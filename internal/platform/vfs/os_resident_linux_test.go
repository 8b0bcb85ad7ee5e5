package vfs_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func TestResidentReaderReadsOnlyThePageCache(t *testing.T) {
	data, path := bytes.Repeat([]byte("0123456"), 10000), filepath.Join(t.TempDir(), "file")
	requireNoError(t, os.WriteFile(path, data, 0o600))
	opened, err := os.Open(path)
	requireNoError(t, err)
	defer opened.Close()
	reader, buffer := vfs.WrapFile(opened).NewResidentReader(), make([]byte, 5000)
	if !reader.TryRead(buffer, 4000) {
		t.Skip("the file system of the temporary directory does not support RWF_NOWAIT")
	}
	if !bytes.Equal(buffer, data[4000:9000]) {
		t.Errorf("TryRead at offset 4000 returned %.20q, expected %.20q", buffer, data[4000:])
	}
	if reader.TryRead(buffer, int64(len(data)-len(buffer)+1)) {
		t.Error("TryRead succeeded beyond the end of the file")
	}

	countCachedPages := func() uint64 {
		var status unix.Cachestat_t
		if err := unix.Cachestat(uint(opened.Fd()), &unix.CachestatRange{}, &status, 0); err != nil {
			t.Skipf("cachestat failed: %v", err)
		}
		return status.Cache
	}
	requireNoError(t, opened.Sync())
	requireNoError(t, unix.Fadvise(int(opened.Fd()), 0, 0, unix.FADV_DONTNEED))
	if countCachedPages() > 0 {
		t.Skip("the file system of the temporary directory keeps its pages in memory")
	}
	if reader.TryRead(buffer, 4000) {
		t.Error("TryRead succeeded without cached pages")
	}
	if pageCount := countCachedPages(); pageCount > 0 {
		t.Errorf("TryRead started a disk read of %d pages", pageCount)
	}
}
