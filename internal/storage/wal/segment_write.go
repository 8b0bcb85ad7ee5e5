package wal

import (
	"errors"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const (
	// A write of at most 1/paddingFactor of the padding that extends a segment also appends that many zeros. The next
	// writes are then direct, and change no metadata (journal/wake-ups.md).
	maxPaddingBytes    = 512 << 10
	paddingFactor      = 32
	paddingSizeDivisor = 16
)

// padSectors returns sectors, which extend a segment at offset, with their padding in a buffer of bytepool, or nil.
func (l *Log) padSectors(sectors []byte, offset int64) []byte {
	segmentSize, size := l.GetSegmentSize(), int64(len(sectors))
	paddingBytes := min(segmentSize/paddingSizeDivisor, maxPaddingBytes, segmentSize-offset-size)
	if !l.options.PadsSegments || size*paddingFactor > paddingBytes {
		return nil
	}
	paddedSize := int((offset+size+paddingBytes)/vfs.BlockSize*vfs.BlockSize - offset)
	padded := bytepool.Take(paddedSize)[:paddedSize]
	clear(padded[copy(padded, sectors):])
	return padded
}

// writeSynced makes sectors durable at offset of s. blocks is the whole blocks around them. The caller holds fileMutex.
func (l *Log) writeSynced(s *segment, sectors, blocks []byte, offset int64) error {
	// The write would hide a truncation from RestoreFiles.
	if s.isTruncated(s.file) {
		l.markErased(s)
	}
	if blockOffset := offset - offset%vfs.BlockSize; blockOffset+int64(len(blocks)) <= s.fileSize {
		if err := s.file.WriteDirect(blocks, blockOffset, vfs.Synced); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		l.fallbackCount.Inc()
	} else if offset+int64(len(sectors)) > s.fileSize {
		// A direct write gains nothing here: it blocks its thread if it extends the file.
		if padded := l.padSectors(sectors, offset); padded != nil {
			defer bytepool.Recycle(padded)
			sectors = padded
		}
		growth := offset + int64(len(sectors)) - s.fileSize
		s.fileSize += growth
		l.allocatedBytes.Add(growth)
		// See vfs.File.Truncate.
		if err := s.file.Truncate(s.fileSize); err != nil {
			return err
		}
	}
	if _, err := s.file.WriteAt(sectors, offset); err != nil {
		return err
	}
	return s.file.Sync()
}
