package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

// temporaryDirectory holds files until they are complete. A process that is killed leaves some there.
const temporaryDirectory = "tmp"

// DirectoryLocation is the Location in a local directory, which the first write creates. Only its owner can read the files.
type DirectoryLocation string

func (l DirectoryLocation) getPath(name string) string {
	return filepath.Join(string(l), filepath.FromSlash(name))
}

// ListFiles implements Location.
func (l DirectoryLocation) ListFiles(directory string) (map[string]int64, error) {
	entries, err := os.ReadDir(l.getPath(directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	sizes := make(map[string]int64, len(entries))
	for _, entry := range entries {
		info, err := os.Stat(filepath.Join(l.getPath(directory), entry.Name()))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		sizes[entry.Name()] = info.Size()
	}
	return sizes, nil
}

// ReadFile implements Location.
func (l DirectoryLocation) ReadFile(name string, size int64, verify func([]byte) error) ([]byte, error) {
	file, err := os.Open(l.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", objstore.ErrNotFound, err)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, size)
	if length, err := io.ReadFull(file, data); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%w: the file has %d bytes, expected %d", objstore.ErrTruncated, length, size)
	} else if err != nil {
		return nil, err
	}
	return data, verify(data)
}

// WriteFile implements Location.
func (l DirectoryLocation) WriteFile(name string, data []byte) error {
	path := l.getPath(name)
	if err := errors.Join(vfs.CreateOSDirectories(l.getPath(temporaryDirectory)), vfs.CreateOSDirectories(filepath.Dir(path))); err != nil {
		return err
	}
	file, err := os.CreateTemp(l.getPath(temporaryDirectory), "")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return vfs.SyncOSDirectory(filepath.Dir(path))
}

// DeleteFiles implements Location.
func (l DirectoryLocation) DeleteFiles(directory string, names []string) error {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		if err := os.Remove(l.getPath(directory + "/" + name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return vfs.SyncOSDirectory(l.getPath(directory))
}

// CountFailedDeletions implements Location. A deletion in a directory has ended when DeleteFiles returns.
func (DirectoryLocation) CountFailedDeletions() int64 { return 0 }
