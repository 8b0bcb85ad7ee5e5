package vfs

import "errors"

// writeBackBytes takes a fast disk about as long as one small sync.
const writeBackBytes = 256 << 10

// Appender writes a file from its start, and writes it back as it grows.
type Appender struct {
	// BypassesCache saves the copy into the page cache, for data that is unlikely to be read.
	BypassesCache bool

	file                   File
	size, writtenBackBytes int64
	// fileSize is at least size.
	fileSize int64
}

// NewAppender returns an Appender for an empty file.
func NewAppender(file File) *Appender { return &Appender{file: file} }

// GetFileSize returns the size that the file has unless another process has changed it.
func (a *Appender) GetFileSize() int64 { return a.fileSize }

func (a *Appender) setFileSize(size int64) error {
	err := a.file.Truncate(size)
	if err == nil {
		a.fileSize = size
	}
	return err
}

// Write implements io.Writer.
func (a *Appender) Write(data []byte) (int, error) {
	// See File.Truncate. A direct write that extends the file would also block its thread.
	if end := a.size + int64(len(data)); end > a.fileSize {
		if err := a.setFileSize(end); err != nil {
			return 0, err
		}
	}
	if a.BypassesCache && (a.size|int64(len(data)))%BlockSize == 0 {
		if err := a.appendDirect(data); err == nil {
			return len(data), nil
		} else if !errors.Is(err, errors.ErrUnsupported) {
			return 0, err
		}
	}
	length, err := a.file.WriteAt(data, a.size)
	a.size += int64(length)
	if end := a.size / BlockSize * BlockSize; err == nil && end-a.writtenBackBytes >= writeBackBytes {
		err = a.file.WriteBack(a.writtenBackBytes, end-a.writtenBackBytes)
		a.writtenBackBytes = end
	}
	return length, err
}

func (a *Appender) appendDirect(data []byte) error {
	end := a.size + int64(len(data))
	if err := a.file.WriteDirect(data, a.size, Unsynced); err != nil {
		return err
	}
	a.size, a.writtenBackBytes = end, end
	return nil
}
