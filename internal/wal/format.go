package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

// A segment is a series of groups, each written by one write and one sync. A group starts at a sector boundary and fills whole sectors.
//
//	sector:  checksum uint32, low half of the segment number uint32, index of the group's first sector uint32, payload
//	group:   version uint8, size of the group uint64, first sequence uint64, records (codec.AppendBytes), zero padding
//
// A power loss leaves each sector old or new, so a torn group has only intact sectors, some from the file's previous use.
// A sector that fails its checksum is therefore damage, even in the last group.
const (
	formatVersion     = 1
	sectorHeaderSize  = 12
	sectorPayloadSize = vfs.SectorSize - sectorHeaderSize
	groupHeaderSize   = 17
)

// segmentNumber identifies one use of a segment file.
type segmentNumber uint64

// setGroupHeader fills the first groupHeaderSize bytes of group.
func setGroupHeader(group []byte, first Sequence) {
	group[0] = formatVersion
	binary.LittleEndian.PutUint64(group[1:], uint64(len(group)))
	binary.LittleEndian.PutUint64(group[9:], uint64(first))
}

// appendSectors appends the sectors of a group that will be written at offset.
func appendSectors(buffer, group []byte, number segmentNumber, offset int64) []byte {
	var sector [vfs.SectorSize]byte
	binary.LittleEndian.PutUint32(sector[4:], uint32(number))
	binary.LittleEndian.PutUint32(sector[8:], uint32(offset/vfs.SectorSize))
	for len(group) > 0 {
		start := len(buffer)
		buffer = append(buffer, sector[:]...)
		group = group[copy(buffer[start+sectorHeaderSize:], group):]
		binary.LittleEndian.PutUint32(buffer[start:], codec.ComputeChecksum(buffer[start+4:]))
	}
	return buffer
}

type sectorState uint8

const (
	sectorUnwritten sectorState = iota // zero, past the end of the file, or from a previous use of the file
	sectorWritten
	sectorDamaged
)

// segmentParser reads the groups of one segment.
type segmentParser struct {
	data   []byte
	number segmentNumber
}

func (p segmentParser) countSectors() int { return len(p.data) / vfs.SectorSize }

func (p segmentParser) parseSector(index int) (state sectorState, groupStart int, payload []byte) {
	if index >= p.countSectors() {
		return sectorUnwritten, 0, nil
	}
	sector := (*[vfs.SectorSize]byte)(p.data[index*vfs.SectorSize:])
	switch {
	case *sector == [vfs.SectorSize]byte{}:
		return sectorUnwritten, 0, nil
	case binary.LittleEndian.Uint32(sector[:]) != codec.ComputeChecksum(sector[4:]):
		return sectorDamaged, 0, nil
	case binary.LittleEndian.Uint32(sector[4:]) != uint32(p.number):
		return sectorUnwritten, 0, nil
	}
	return sectorWritten, int(binary.LittleEndian.Uint32(sector[8:])), sector[sectorHeaderSize:]
}

// readGroup returns the group that starts at a sector, and the sector after it. group is nil if one of its sectors is unwritten.
func (p segmentParser) readGroup(start int) (group []byte, end int, err error) {
	size := uint64(groupHeaderSize)
	for end = start; uint64(len(group)) < size; end++ {
		state, groupStart, payload := p.parseSector(end)
		if state == sectorUnwritten {
			return nil, 0, nil
		}
		if state == sectorDamaged || groupStart != start {
			return nil, 0, fmt.Errorf("%w: sector %d is damaged", codec.ErrCorrupt, end)
		}
		if end == start {
			if size = binary.LittleEndian.Uint64(payload[1:]); payload[0] != formatVersion || size < groupHeaderSize {
				return nil, 0, fmt.Errorf("%w: the group at sector %d has version %d and size %d", codec.ErrCorrupt, start, payload[0], size)
			}
			group = make([]byte, 0, min(size, uint64(len(p.data)))+sectorPayloadSize)
		}
		group = append(group, payload...)
	}
	return group[:size], end, nil
}

// verifyTail fails if the incomplete group at start was synced. A later group proves that, since it is written only after that sync.
func (p segmentParser) verifyTail(start int) error {
	for index := start; index < p.countSectors(); index++ {
		if state, groupStart, _ := p.parseSector(index); state == sectorWritten && groupStart != start {
			return fmt.Errorf("%w: the group at sector %d is incomplete but is followed by one at sector %d", codec.ErrCorrupt, start, groupStart)
		}
	}
	return nil
}

// replayRecords calls replay for each record, which must be numbered from next, and returns the sequence after the last.
func (p segmentParser) replayRecords(next Sequence, replay ReplayFunc) (Sequence, error) {
	for start := 0; ; {
		group, end, err := p.readGroup(start)
		if err != nil {
			return 0, err
		}
		if group == nil {
			return next, p.verifyTail(start)
		}
		if first := Sequence(binary.LittleEndian.Uint64(group[9:])); first != next {
			return 0, fmt.Errorf("%w: the group at sector %d starts with sequence %d, expected %d", codec.ErrCorrupt, start, first, next)
		}
		for reader := codec.NewReader(group[groupHeaderSize:]); reader.HasMore(); next++ {
			record := reader.ReadBytes()
			if err := reader.GetError(); err != nil {
				return 0, err
			}
			if err := replay(next, record); err != nil {
				return 0, err
			}
		}
		start = end
	}
}
