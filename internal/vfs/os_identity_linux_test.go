package vfs_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/curlew-grid/tierkv/internal/vfs"
)

func TestOnlySameDirectoryHasSameIdentity(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	readIdentity := func() string {
		disk, err := vfs.OpenOS(path)
		if err != nil {
			t.Fatal(err)
		}
		defer disk.Close()
		return disk.ReadIdentity()
	}
	original := readIdentity()
	if original == "" {
		t.Skip("the file system has no birth times")
	}
	if err := os.WriteFile(filepath.Join(path, "file"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if actual := readIdentity(); actual != original {
		t.Errorf("the identity has changed from %q to %q", original, actual)
	}
	if err := os.Rename(path, path+"-old"); err != nil {
		t.Fatal(err)
	}
	if readIdentity() == original {
		t.Errorf("another directory at the same path has the identity %q too", original)
	}
}
