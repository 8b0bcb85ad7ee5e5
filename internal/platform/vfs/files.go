package vfs

import (
	"errors"
	"io/fs"
	"path"
)

const (
	// SectorSize is the unit that a disk writes atomically, also at a power loss.
	SectorSize = 512
	// BlockSize is the unit of allocation.
	BlockSize = 4096
)

// findWholeBlocks returns the half-open range of the blocks that lie entirely inside an extent.
func findWholeBlocks(offset, length int64) (first, end int64) {
	return (offset + BlockSize - 1) / BlockSize, (offset + length) / BlockSize
}

// ReadFile returns the contents of a file.
func ReadFile(fileSystem FS, name string) ([]byte, error) {
	file, err := fileSystem.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if _, err := file.ReadAt(data, 0); err != nil {
		return nil, err
	}
	return data, nil
}

// CreateWithDirectory is FS.Create that also creates the directory of name if it is missing.
func CreateWithDirectory(fileSystem FS, name string) (File, error) {
	file, err := fileSystem.Create(name)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if err := fileSystem.CreateDirectory(path.Dir(name)); err != nil {
		return nil, err
	}
	return fileSystem.Create(name)
}

// ReplaceFile durably gives a file new contents, through the temporary file name+".tmp". A crash leaves the old contents or the new.
func ReplaceFile(fileSystem FS, name string, data []byte) error {
	temporaryName := name + ".tmp"
	file, err := fileSystem.Create(temporaryName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryName, name); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(path.Dir(name))
}

// syncParents makes the path to name durable. An earlier process may have created it and failed to sync it.
func syncParents(fileSystem FS, name string) (err error) {
	for name = path.Clean(name); name != path.Dir(name) && err == nil; name = path.Dir(name) {
		err = fileSystem.SyncDirectory(path.Dir(name))
	}
	return err
}

// MeasureFiles returns the disk space of the files in a directory that has no subdirectories. A missing directory takes none.
func MeasureFiles(fileSystem FS, directory string) (total int64, err error) {
	names, err := fileSystem.ListDirectory(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	for _, name := range names {
		file, err := fileSystem.Open(path.Join(directory, name))
		if err != nil {
			return 0, err
		}
		byteCount, err := file.GetAllocatedBytes()
		if err := errors.Join(err, file.Close()); err != nil {
			return 0, err
		}
		total += byteCount
	}
	return total, nil
}
