package server

import (
	"bufio"
	"encoding/binary"
	"io"
)

const (
	// The sizes and frame types are those of RFC 9113.
	prefaceSize, frameHeaderSize    = 24, 9
	dataFrameType, headersFrameType = 0, 1
	// readBufferSize is small because a connection keeps its buffer, and a node may have 16,384 connections.
	readBufferSize = 32 << 10
)

// frameReader follows the HTTP/2 frames that gRPC reads. gRPC buffers a call's whole message before any of its hooks
// runs, so only the frames show how much it holds. It replaces gRPC's read buffer, so that it is never ahead of gRPC.
type frameReader struct {
	source     *bufio.Reader
	recordData func(streamID uint32, size int)
	// openedStreamID is that of the last HEADERS frame, and so of the call whose tap is running.
	openedStreamID uint32

	header     [frameHeaderSize]byte
	headerSize int
	// skippedSize is what remains of the preface or the current payload.
	skippedSize int
}

func newFrameReader(source io.Reader, recordData func(streamID uint32, size int)) *frameReader {
	return &frameReader{source: bufio.NewReaderSize(source, readBufferSize), recordData: recordData, skippedSize: prefaceSize}
}

func (r *frameReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	for input := buffer[:count]; len(input) > 0; {
		skippedSize := min(r.skippedSize, len(input))
		copiedSize := copy(r.header[r.headerSize:], input[skippedSize:])
		r.skippedSize, input = r.skippedSize-skippedSize, input[skippedSize+copiedSize:]
		if r.headerSize += copiedSize; r.headerSize == frameHeaderSize {
			r.beginFrame()
		}
	}
	return count, err
}

func (r *frameReader) beginFrame() {
	r.headerSize, r.skippedSize = 0, int(binary.BigEndian.Uint32(r.header[:])>>8)
	switch streamID := binary.BigEndian.Uint32(r.header[5:]) &^ (1 << 31); r.header[3] {
	case headersFrameType:
		r.openedStreamID = streamID
	case dataFrameType:
		r.recordData(streamID, r.skippedSize)
	}
}
