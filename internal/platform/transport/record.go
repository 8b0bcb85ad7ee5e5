package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
)

// A connection is the preamble and then records, each after its length. A record is one frame, or an S2 block of
// uncompressed records. The frame's owner supplies the checksum.
const (
	// preamble's first byte differs from that of the HTTP/2 preface. It is the same in every release: the frames carry
	// the version.
	preamble   = "\x00tierkv\x01"
	lengthSize = 4
	// compressedFlag is set in the length of an S2 block.
	compressedFlag = 1 << 31

	// MaxFrameSize bounds a frame, header included. A larger one is dropped.
	MaxFrameSize = 64 << 20
	// A block ends at the first record boundary after blockBytes, since S2 is fastest on small inputs.
	blockBytes = 12 << 10
	// minBlockBytes is about one packet, below which compression saves nothing.
	minBlockBytes = 1 << 10
	// allocationStepBytes is the most that a record's length field can allocate before its bytes arrive.
	allocationStepBytes = 4 << 20
)

func appendRecord(records, header, payload []byte) []byte {
	frameSize := len(header) + len(payload)
	records = binary.LittleEndian.AppendUint32(bytepool.Grow(records, lengthSize+frameSize), uint32(frameSize))
	return append(append(records, header...), payload...)
}

// splitRecords cuts uncompressed records at the first boundary at or after offset, or at their end.
func splitRecords(records []byte, offset int) (head, tail []byte) {
	end := 0
	for end < min(offset, len(records)) {
		end += lengthSize + int(binary.LittleEndian.Uint32(records[end:]))
	}
	return records[:end], records[end:]
}

// appendCompressed appends uncompressed records, as S2 blocks where those are smaller.
func appendCompressed(output, records []byte) []byte {
	for len(records) > 0 {
		var part []byte
		if part, records = splitRecords(records, blockBytes); len(part) >= minBlockBytes {
			output = bytepool.Grow(output, lengthSize+s2.MaxEncodedLen(len(part)))
			block := s2.Encode(output[len(output)+lengthSize:cap(output)], part)
			if lengthSize+len(block) < len(part) {
				output = binary.LittleEndian.AppendUint32(output, compressedFlag|uint32(len(block)))
				output = output[:len(output)+len(block)]
				continue
			}
		}
		output = append(bytepool.Grow(output, len(part)), part...)
	}
	return output
}

// receiveFrames decodes a peer connection from its start until it fails.
func receiveFrames(source io.Reader, receiver Receiver) error {
	reader := bufio.NewReaderSize(source, readBufferBytes)
	buffer := make([]byte, len(preamble))
	if _, err := io.ReadFull(reader, buffer); err != nil {
		return err
	}
	if string(buffer) != preamble {
		return fmt.Errorf("connection preamble is %q, expected %q", buffer, preamble)
	}
	var copied, decoded []byte
	for {
		if _, err := io.ReadFull(reader, buffer[:lengthSize]); err != nil {
			return err
		}
		lengthField := binary.LittleEndian.Uint32(buffer)
		recordSize := int(lengthField &^ compressedFlag)
		if recordSize > MaxFrameSize {
			return fmt.Errorf("record size %d exceeds the limit of %d bytes", recordSize, MaxFrameSize)
		}
		record, err := readRecord(reader, recordSize, &copied)
		if err != nil {
			return err
		}
		if lengthField&compressedFlag == 0 {
			receiver.HandleFrame(record)
		} else if decoded, err = deliverBlock(decoded, record, receiver); err != nil {
			return err
		}
		copied, decoded = bytepool.Reset(copied), bytepool.Reset(decoded)
	}
}

// readRecord returns the next size bytes, which are valid until the next read. It appends them to the empty buffer unless reader has them all.
func readRecord(reader *bufio.Reader, size int, buffer *[]byte) ([]byte, error) {
	if size <= reader.Buffered() {
		record, _ := reader.Peek(size)
		_, err := reader.Discard(size)
		return slices.Clip(record), err
	}
	for len(*buffer) < size {
		offset, length := len(*buffer), min(size-len(*buffer), allocationStepBytes)
		*buffer = bytepool.Grow(*buffer, length)[:offset+length]
		if _, err := io.ReadFull(reader, (*buffer)[offset:]); err != nil {
			return nil, err
		}
	}
	return *buffer, nil
}

// deliverBlock decodes block into the empty buffer, which it returns, and delivers its frames.
func deliverBlock(buffer, block []byte, receiver Receiver) ([]byte, error) {
	size, err := s2.DecodedLen(block)
	if err != nil {
		return nil, err
	}
	if size > blockBytes+lengthSize+MaxFrameSize {
		return nil, fmt.Errorf("a block of %d bytes exceeds the frame limit of %d bytes", size, MaxFrameSize)
	}
	if buffer, err = s2.Decode(bytepool.Grow(buffer, size), block); err != nil {
		return nil, err
	}
	for records := buffer; len(records) > 0; {
		if len(records) < lengthSize || int(binary.LittleEndian.Uint32(records)) > len(records)-lengthSize {
			return nil, fmt.Errorf("a block ends inside a record, after %d of its bytes", len(records))
		}
		var record []byte
		record, records = splitRecords(records, 1)
		receiver.HandleFrame(record[lengthSize:])
	}
	return buffer, nil
}
