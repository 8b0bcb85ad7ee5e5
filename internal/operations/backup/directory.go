package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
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
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return l.GetFileSizes(directory, names)
}

// GetFileSizes implements Location.
func (l DirectoryLocation) GetFileSizes(directory string, names []string) (map[string]int64, error) {
	sizes := make(map[string]int64, len(names))
	for _, name := range names {
		info, err := os.Stat(l.getPath(directory + "/" + name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		sizes[name] = info.Size()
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
	return l.WriteFileThrough(temporaryDirectory, name, data)
}

// WriteFileThrough is WriteFile with another subdirectory for the incomplete file.
func (l DirectoryLocation) WriteFileThrough(temporaryDirectory, name string, data []byte) error {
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

// CreateFile implements Location. It writes in place, since some file systems have neither hard links nor an exclusive rename.
func (l DirectoryLocation) CreateFile(name string, data []byte) error {
	path := l.getPath(name)
	if err := vfs.CreateOSDirectories(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w: %w", objstore.ErrConflict, err)
	} else if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close(), vfs.SyncOSDirectory(filepath.Dir(path)))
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

// GetAnnouncedExpiration implements Location.
func (DirectoryLocation) GetAnnouncedExpiration() error { return nil }
