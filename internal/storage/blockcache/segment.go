package blockcache

import (
	"errors"
	"fmt"
	"path"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const (
	pageSize = 4 << 10
	// scanBufferSize lets one read cover the headers of many small records.
	scanBufferSize = 16 << 10
)

// segment is one file of the log.
type segment struct {
	number uint64
	file   vfs.File
	// position is the cache's appended bytes when this segment was empty, plus those of newer ones since removed.
	position atomic.Int64
	// writtenAt is zero for a segment of an earlier run.
	writtenAt time.Time
	size      int64
	keys      []Key // of its records, superseded ones included
}

func (s *segment) getAllocatedBytes() int64 { return (s.size + pageSize - 1) / pageSize * pageSize }

func getSegmentName(directory string, number uint64) string {
	return path.Join(directory, fmt.Sprintf("%016x", number))
}

// loadSegment opens a segment and returns the entries of its records. It cuts the file at the first header that is damaged or incomplete.
func loadSegment(fs vfs.FS, directory, name string) (*segment, []entry, error) {
	number, err := strconv.ParseUint(name, 16, 64)
	if err != nil || getSegmentName(directory, number) != path.Join(directory, name) {
		return nil, nil, fmt.Errorf("%q is not a segment name", name)
	}
	file, err := fs.Open(path.Join(directory, name))
	if err != nil {
		return nil, nil, err
	}
	loaded := &segment{number: number, file: file}
	entries, err := loaded.scanRecords()
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return loaded, entries, nil
}

func (s *segment) scanRecords() ([]entry, error) {
	fileSize, err := s.file.GetSize()
	if err != nil {
		return nil, err
	}
	var entries []entry
	buffer := make([]byte, scanBufferSize)
	var unscanned []byte
	for s.size+headerSize <= fileSize {
		if len(unscanned) < headerSize {
			unscanned = buffer[:min(scanBufferSize, fileSize-s.size)]
			if length, err := s.file.ReadAt(unscanned, s.size); length < len(unscanned) {
				return nil, err
			}
		}
		header, err := decodeHeader(unscanned)
		length := headerSize + int64(header.valueLength)
		if err != nil || s.size+length > fileSize {
			break
		}
		if !header.isRemoved {
			entries = append(entries, entry{key: header.key, segment: s, offset: s.size, length: length})
			s.keys = append(s.keys, header.key)
		}
		s.size += length
		unscanned = unscanned[min(length, int64(len(unscanned))):]
	}
	if s.size < fileSize {
		err = s.file.Truncate(s.size)
	}
	return entries, err
}
