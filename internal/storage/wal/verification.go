package wal

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const verificationChunkSize = 1 << 20

// VerifySegments reads all synced sectors, and reports whether they are intact. A segment in which another process has
// overwritten one counts for HasErasedSegment. A failed read proves nothing, and is the error.
func (l *Log) VerifySegments() (isIntact bool, _ error) {
	buffer, isIntact := make([]byte, verificationChunkSize), true
	for _, s := range l.listSegments() {
		isSegmentIntact, err := l.verifySegment(s, buffer)
		if err != nil {
			return false, err
		}
		isIntact = isIntact && isSegmentIntact
	}
	return isIntact, nil
}

func (l *Log) verifySegment(s *segment, buffer []byte) (isIntact bool, _ error) {
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	if !slices.Contains(l.listSegments(), s) {
		return true, nil
	}
	isIntact = !s.isErased.Load() && !s.isTruncated(s.file)
	parser, lastGroupStart := &segmentParser{number: s.number}, 0
	for offset, end := int64(0), s.syncedBytes.Load(); isIntact && offset < end; offset += int64(len(parser.data)) {
		parser.data = buffer[:min(int64(len(buffer)), end-offset)]
		if _, err := s.file.ReadAt(parser.data, offset); err != nil {
			return false, err
		}
		for index := 0; isIntact && index < parser.countSectors(); index++ {
			state, groupStart, _ := parser.parseSector(index)
			isIntact = state == sectorWritten && (groupStart == lastGroupStart || groupStart == int(offset/vfs.SectorSize)+index)
			lastGroupStart = groupStart
		}
	}
	if !isIntact {
		l.fileMutex.Lock()
		defer l.fileMutex.Unlock()
		l.markErased(s)
	}
	return isIntact, nil
}
