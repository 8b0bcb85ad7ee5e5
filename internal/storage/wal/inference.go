package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// inferBounds recreates the empty files of a log, which are its bounds and its segments without groups. The other
// segments must hold every record from the highest trailer on. Nothing here proves the log's end: a log that has also
// lost its newest segments equals an old copy, which its user must detect in any case.
func (d *directory) inferBounds(numbers []segmentNumber) error {
	parser := &segmentParser{retainedSequence: 1}
	var chain []*segment // the newest segments with consecutive sequences
	for _, number := range numbers {
		s, err := d.inspectSegment(parser, number)
		if err != nil {
			return fmt.Errorf("segment %s: %w", d.getSegmentPath(number), err)
		}
		if s.syncedBytes.Load() == 0 {
			continue
		}
		if len(chain) > 0 && chain[len(chain)-1].nextSequence != s.firstSequence {
			chain = nil
		}
		chain = append(chain, s)
	}
	index := slices.IndexFunc(chain, func(s *segment) bool { return s.firstSequence == parser.retainedSequence })
	if index < 0 {
		return fmt.Errorf("%w: the bounds file is missing, and the segments do not hold all records from sequence %d",
			codec.ErrCorrupt, parser.retainedSequence)
	}
	inferred := bounds{first: chain[index].number, last: slices.Max(numbers), firstSequence: parser.retainedSequence}
	for number := inferred.first; number < inferred.last; number++ {
		if !slices.Contains(numbers, number) {
			if err := d.createEmptyFile(d.getSegmentPath(number)); err != nil {
				return err
			}
		}
	}
	if err := d.fs.SyncDirectory(d.path); err != nil {
		return err
	}
	return d.createBounds(inferred)
}

// inspectSegment finds the sequences of a segment from its own groups.
func (d *directory) inspectSegment(parser *segmentParser, number segmentNumber) (*segment, error) {
	file, err := d.fs.Open(d.getSegmentPath(number))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(parser.loadFile(file, number, true), file.Close()); err != nil {
		return nil, err
	}
	s := &segment{number: number}
	group, _, err := parser.readGroup(0)
	if group != nil {
		s.firstSequence = Sequence(binary.LittleEndian.Uint64(group[9:]))
		s.nextSequence, err = parser.replayRecords(s.firstSequence, func(Sequence, []byte) error { return nil })
		s.syncedBytes.Store(parser.replayedBytes)
	}
	return s, err
}
