package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/codec"
)

// recoverSegments replays the log and adopts the spare files. All existing segments become closed, so a torn group is never overwritten.
func (l *Log) recoverSegments(numbers []segmentNumber, replay ReplayFunc) error {
	b := l.directory.bounds
	next, parser := b.firstSequence, &segmentParser{}
	for number := b.first; number <= b.last; number++ {
		s, err := l.replaySegment(parser, number, next, replay)
		if err != nil {
			return err
		}
		l.closed, next = append(l.closed, s), s.nextSequence
		l.allocatedBytes.Add(s.fileSize)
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

// replaySegment first syncs the file, because a killed process can leave groups that are readable but not durable.
func (l *Log) replaySegment(parser *segmentParser, number segmentNumber, first Sequence, replay ReplayFunc) (*segment, error) {
	name := l.directory.getSegmentPath(number)
	file, err := l.options.FS.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: segment %s is missing", codec.ErrCorrupt, name)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	s := &segment{number: number, firstSequence: first}
	if s.fileSize, err = file.GetSize(); err != nil {
		return nil, err
	}
	if err := file.Sync(); err != nil {
		return nil, err
	}
	parser.data, parser.number = slices.Grow(parser.data[:0], int(s.fileSize))[:s.fileSize], number
	if _, err := file.ReadAt(parser.data, 0); err != nil {
		return nil, err
	}
	if s.nextSequence, err = parser.replayRecords(first, replay); err != nil {
		return nil, fmt.Errorf("segment %s: %w", name, err)
	}
	return s, nil
}

var segmentParsers = sync.Pool{New: func() any { return new(segmentParser) }}

// ReplayOldestSegment reads the records of the oldest closed segment, if there is one. It must not overlap a call of TruncateBefore.
func (l *Log) ReplayOldestSegment(replay ReplayFunc) error {
	l.mutex.Lock()
	if len(l.closed) == 0 {
		l.mutex.Unlock()
		return nil
	}
	expected := *l.closed[0]
	l.mutex.Unlock()
	parser := segmentParsers.Get().(*segmentParser)
	defer segmentParsers.Put(parser)
	actual, err := l.replaySegment(parser, expected.number, expected.firstSequence, replay)
	if err == nil && actual.nextSequence != expected.nextSequence {
		return fmt.Errorf("%w: segment %s ends before sequence %d, expected %d",
			codec.ErrCorrupt, l.directory.getSegmentPath(expected.number), actual.nextSequence, expected.nextSequence)
	}
	return err
}
