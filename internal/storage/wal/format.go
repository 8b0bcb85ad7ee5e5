package wal

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// A segment is a series of groups, each written by one write and one sync. A group starts at a sector boundary and fills whole sectors.
//
//	sector:  checksum uint32, low half of the segment number uint32, index of the group's first sector uint32, payload
//	group:   version uint8, size of the group uint64, first sequence uint64, records (codec.AppendBytes), zero padding
//
// If the padding has room, it ends in a trailer: the first sequence that the log still retains, as a uint64.
//
// If the version has compressedFlag set, the records are one S2 block, and the size is that of the stored group.
//
// A power loss leaves each sector old or new, so a torn group has only intact sectors, some from the file's previous use.
// A sector that fails its checksum is therefore damage, even in the last group.
const (
	formatVersion      = version.Log
	compressedFlag     = 0x80
	sectorHeaderSize   = 12
	sectorPayloadSize  = vfs.SectorSize - sectorHeaderSize
	groupHeaderSize    = 17
	minCompressedBytes = groupHeaderSize + vfs.BlockSize
	trailerSize        = 8
	// Below 16 KiB the encoder's hash table fits in the first-level cache, which makes it 1.5 times as fast, for 3% more bytes.
	compressionBlockBytes = 16_000
)

// segmentNumber identifies one use of a segment file.
type segmentNumber uint64

// setGroupHeader fills the first groupHeaderSize bytes of group.
func setGroupHeader(group []byte, first Sequence) {
	group[0] = formatVersion
	binary.LittleEndian.PutUint64(group[1:], uint64(len(group)))
	binary.LittleEndian.PutUint64(group[9:], uint64(first))
}

// maxIncompressibleBytes at the start of a group end its compression, which would take a second copy of a large value.
const maxIncompressibleBytes = 512 << 10

// compressGroup returns a compressed copy of group in buffer, if that saves enough to be worth decoding. Disk bandwidth is what limits a busy log.
func compressGroup(buffer, group []byte) (stored []byte, isCompressed bool) {
	records := group[groupHeaderSize:]
	if len(group) < minCompressedBytes {
		return buffer, false
	}
	// An S2 block is its decoded size and a sequence of elements, so the elements of the parts follow one size.
	buffer = binary.AppendUvarint(append(buffer[:0], group[:groupHeaderSize]...), uint64(len(records)))
	for offset := 0; offset < len(records); offset += compressionBlockBytes {
		if offset >= maxIncompressibleBytes && len(buffer) > offset-offset/64 {
			return buffer, false
		}
		part := records[offset:min(offset+compressionBlockBytes, len(records))]
		buffer = bytepool.Grow(buffer, s2.MaxEncodedLen(len(part)))
		block := s2.Encode(buffer[len(buffer):cap(buffer)], part)
		_, sizeLength := binary.Uvarint(block)
		buffer = append(buffer, block[sizeLength:]...)
	}
	buffer[0] |= compressedFlag
	binary.LittleEndian.PutUint64(buffer[1:], uint64(len(buffer)))
	return buffer, len(buffer) < len(group)-len(group)/16
}

// getRecords returns the records of a stored group.
func (p *segmentParser) getRecords(group []byte) (_ []byte, err error) {
	if group[0]&compressedFlag == 0 {
		return group[groupHeaderSize:], nil
	}
	if p.records, err = s2.Decode(p.records[:cap(p.records)], group[groupHeaderSize:]); err != nil {
		return nil, fmt.Errorf("%w: decompress a group: %w", codec.ErrCorrupt, err)
	}
	return p.records, nil
}

func getMaxSectorBytes(groupSize int) int { return (groupSize/sectorPayloadSize + 1) * vfs.SectorSize }

// appendSectors appends the sectors of a group that will be written at offset.
func appendSectors(buffer, group []byte, number segmentNumber, offset int64) []byte {
	buffer = bytepool.Grow(buffer, getMaxSectorBytes(len(group)))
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

func hasRoomForTrailer(groupSize, sectorCount int) bool {
	return groupSize+trailerSize <= sectorCount*sectorPayloadSize
}

// setTrailer stores retained in the sectors of a group of groupSize bytes, and reports whether they have room for it.
func setTrailer(sectors []byte, groupSize int, retained Sequence) bool {
	if !hasRoomForTrailer(groupSize, len(sectors)/vfs.SectorSize) {
		return false
	}
	sector := sectors[len(sectors)-vfs.SectorSize:]
	binary.LittleEndian.PutUint64(sector[vfs.SectorSize-trailerSize:], uint64(retained))
	binary.LittleEndian.PutUint32(sector, codec.ComputeChecksum(sector[4:]))
	return true
}

type sectorState uint8

const (
	sectorUnwritten sectorState = iota // zero, past the end of the file, or from a previous use of the file
	sectorWritten
	sectorDamaged
)

// segmentParser reads the groups of one segment at a time.
type segmentParser struct {
	data   []byte
	number segmentNumber
	// replayedBytes is the end of the last complete group that replayRecords found.
	replayedBytes int64
	// retainedSequence is the highest trailer that replayRecords found in any segment.
	retainedSequence Sequence
	// group and records are reused, since touching fresh memory takes longer than parsing.
	group, records []byte
}

func (p *segmentParser) countSectors() int { return len(p.data) / vfs.SectorSize }

func (p *segmentParser) parseSector(index int) (state sectorState, groupStart int, payload []byte) {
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
func (p *segmentParser) readGroup(start int) (group []byte, end int, err error) {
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
			if err := version.CheckFormat("a group of log records", int(payload[0]&^compressedFlag), formatVersion); err != nil {
				return nil, 0, err
			}
			if size = binary.LittleEndian.Uint64(payload[1:]); size < groupHeaderSize {
				return nil, 0, fmt.Errorf("%w: the group at sector %d has size %d", codec.ErrCorrupt, start, size)
			}
			p.group = slices.Grow(p.group, int(min(size, uint64(len(p.data))))+sectorPayloadSize)
			group = p.group
		}
		group = append(group, payload...)
	}
	return group[:size], end, nil
}

// verifyTail fails if the incomplete group at start was synced. A later group proves that, since it is written only after that sync.
func (p *segmentParser) verifyTail(start int) error {
	for index := start; index < p.countSectors(); index++ {
		if state, groupStart, _ := p.parseSector(index); state == sectorWritten && groupStart != start {
			return fmt.Errorf("%w: the group at sector %d is incomplete but is followed by one at sector %d", codec.ErrCorrupt, start, groupStart)
		}
	}
	return nil
}

// replayRecords calls replay for each record, which must be numbered from next, and returns the sequence after the last.
func (p *segmentParser) replayRecords(next Sequence, replay ReplayFunc) (Sequence, error) {
	for start := 0; ; {
		group, end, err := p.readGroup(start)
		if err != nil {
			return 0, err
		}
		if group == nil {
			p.replayedBytes = int64(start) * vfs.SectorSize
			return next, p.verifyTail(start)
		}
		if first := Sequence(binary.LittleEndian.Uint64(group[9:])); first != next {
			return 0, fmt.Errorf("%w: the group at sector %d starts with sequence %d, expected %d", codec.ErrCorrupt, start, first, next)
		}
		records, err := p.getRecords(group)
		if err != nil {
			return 0, err
		}
		for reader := codec.NewReader(records); reader.HasMore(); next++ {
			record := reader.ReadBytes()
			if err := reader.GetError(); err != nil {
				return 0, err
			}
			if err := replay(next, record); err != nil {
				return 0, err
			}
		}
		if hasRoomForTrailer(len(group), end-start) {
			trailer := binary.LittleEndian.Uint64(p.data[end*vfs.SectorSize-trailerSize:])
			p.retainedSequence = max(p.retainedSequence, Sequence(trailer))
		}
		start = end
	}
}
