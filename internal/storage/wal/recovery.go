package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// recoverSegments replays the log and adopts the spare files. All existing segments become closed, so a torn group is never overwritten.
func (l *Log) recoverSegments(numbers []segmentNumber, replay ReplayFunc) error {
	b := l.directory.bounds
	next, parser := b.firstSequence, &segmentParser{}
	for number := b.first; number <= b.last; number++ {
		// The last segment is the active one or its prepared successor.
		s, err := l.replaySegment(parser, number, next, number+1 >= b.last, replay)
		if err != nil {
			return errors.Join(err, closeSegments(l.closed))
		}
		l.closed, next = append(l.closed, s), s.nextSequence
		l.allocatedBytes.Add(s.fileSize)
		l.closedBytes.Add(s.fileSize)
	}
	l.lastSequence = next - 1
	l.syncedSequence.Store(uint64(l.lastSequence))
	for _, number := range numbers {
		if number >= b.first && number <= b.last {
			continue
		}
		if err := l.adoptSpare(number); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) adoptSpare(number segmentNumber) error {
	name := l.directory.getSegmentPath(number)
	if number > l.directory.bounds.last {
		return l.options.FS.Remove(name) // left by an interrupted addSegment
	}
	file, err := l.options.FS.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	l.allocatedBytes.Add(size)
	return l.recycleSegment(&segment{number: number, fileSize: size})
}

// replaySegment reads the records of one segment. One that may have been active when a process ended can end in a group
// that is readable but not durable: a sync writes it after a kill, but not after a failed sync. Such a segment is read
// from the disk itself, and truncated after its last group, so that no later read or write meets the stale pages.
func (l *Log) replaySegment(
	parser *segmentParser, number segmentNumber, first Sequence, mayBeUnsynced bool, replay ReplayFunc,
) (*segment, error) {
	name := l.directory.getSegmentPath(number)
	file, err := l.options.FS.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: segment %s is missing", codec.ErrCorrupt, name)
	} else if err != nil {
		return nil, err
	}
	s := &segment{number: number, firstSequence: first, file: file}
	if err = parser.loadFile(file, number, mayBeUnsynced); err == nil {
		s.fileSize = int64(len(parser.data))
		s.nextSequence, err = parser.replayRecords(first, replay)
	} else {
		err = l.classifyReadError(file, err)
	}
	if err == nil && mayBeUnsynced {
		s.fileSize = parser.replayedBytes
		err = errors.Join(file.Truncate(s.fileSize), file.Sync())
	}
	if err == nil {
		err = s.recordInode()
	}
	if err != nil {
		return nil, fmt.Errorf("segment %s: %w", name, errors.Join(err, file.Close()))
	}
	s.syncedBytes.Store(parser.replayedBytes)
	return s, nil
}

func (p *segmentParser) loadFile(file vfs.File, number segmentNumber, mayBeUnsynced bool) error {
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	p.data, p.number = slices.Grow(p.data[:0], int(size))[:size], number
	if !mayBeUnsynced {
		_, err = file.ReadAt(p.data, 0)
	} else if err = file.Sync(); err == nil {
		err = file.ReadSynced(p.data)
	}
	return err
}

var segmentParsers bytepool.Shared[segmentParser]

// ReplayOldestSegment reads the records of the oldest closed segment, if there is one. It must not overlap a call of TruncateBefore.
func (l *Log) ReplayOldestSegment(replay ReplayFunc) error {
	l.mutex.Lock()
	if len(l.closed) == 0 {
		l.mutex.Unlock()
		return nil
	}
	oldest := l.closed[0]
	l.mutex.Unlock()
	parser := segmentParsers.Take()
	defer segmentParsers.Recycle(parser)
	name := l.directory.getSegmentPath(oldest.number)
	l.fileMutex.Lock()
	err := parser.loadFile(oldest.file, oldest.number, false)
	l.fileMutex.Unlock()
	if err != nil {
		return err
	}
	next, err := parser.replayRecords(oldest.firstSequence, replay)
	if err != nil {
		return fmt.Errorf("segment %s: %w", name, err)
	}
	if next != oldest.nextSequence {
		return fmt.Errorf("%w: segment %s ends before sequence %d, expected %d",
			codec.ErrCorrupt, name, next, oldest.nextSequence)
	}
	return nil
}
