package server

import (
	"encoding/binary"
	"io"
	"sync"
)

const (
	// The sizes and frame types are those of RFC 9113.
	prefaceSize, frameHeaderSize    = 24, 9
	dataFrameType, headersFrameType = 0, 1
	paddedFlag                      = 0x8
	// A connection keeps a buffer of idleBufferSize, since a node may have 16,384 of them. It borrows one of readBufferSize
	// from a read that fills the former until a read that would have fitted it.
	idleBufferSize, readBufferSize = 2 << 10, 32 << 10
)

// frameReader follows the HTTP/2 frames that gRPC reads. gRPC buffers a call's whole message before any of its hooks
// runs, so only the frames show how much it holds. It replaces gRPC's read buffer, so that it is never ahead of gRPC.
type frameReader struct {
	source     io.Reader
	recordData func(streamID uint32, size int)
	// recordPayload, if set, gets the data of DATA frames before gRPC does. It may block.
	recordPayload func(streamID uint32, payload []byte)
	// openedStreamID is that of the last HEADERS frame, and so of the call whose tap is running.
	openedStreamID uint32

	header     [frameHeaderSize]byte
	headerSize int
	// skippedSize is what remains of the preface or the current payload.
	skippedSize int
	// dataStreamID is zero outside a DATA frame. Its last paddingSize bytes are padding, and so is the next if isPaddingSizeNext is set.
	dataStreamID      uint32
	paddingSize       int
	isPaddingSizeNext bool

	idleBuffer     [idleBufferSize]byte
	borrowedBuffer *[readBufferSize]byte
	// lastReadSize bytes have filled a buffer, of which unread remain. readError follows those.
	lastReadSize int
	unread       []byte
	readError    error
}

var readBuffers = sync.Pool{New: func() any { return new([readBufferSize]byte) }}

func newFrameReader(source io.Reader, recordData func(streamID uint32, size int)) *frameReader {
	return &frameReader{source: source, recordData: recordData, skippedSize: prefaceSize}
}

// readBuffered is bufio.Reader.Read with a buffer of varying size.
func (r *frameReader) readBuffered(output []byte) (count int, _ error) {
	if len(r.unread) == 0 && r.readError == nil {
		buffer := r.idleBuffer[:]
		if r.lastReadSize >= idleBufferSize {
			if r.borrowedBuffer == nil {
				r.borrowedBuffer = readBuffers.Get().(*[readBufferSize]byte)
			}
			buffer = r.borrowedBuffer[:]
		} else {
			r.returnBuffer()
		}
		r.lastReadSize, r.readError = r.source.Read(buffer)
		r.unread = buffer[:r.lastReadSize]
	}
	if count = copy(output, r.unread); len(r.unread) == 0 {
		// The context of a refused call can keep a closed connection until its deadline.
		r.returnBuffer()
		return 0, r.readError
	}
	r.unread = r.unread[count:]
	return count, nil
}

func (r *frameReader) returnBuffer() {
	if r.borrowedBuffer != nil {
		readBuffers.Put(r.borrowedBuffer)
		r.borrowedBuffer, r.unread = nil, nil
	}
}

func (r *frameReader) Read(buffer []byte) (int, error) {
	count, err := r.readBuffered(buffer)
	for input := buffer[:count]; len(input) > 0; {
		skippedSize := min(r.skippedSize, len(input))
		if skippedSize > 0 && r.dataStreamID != 0 && r.recordPayload != nil {
			r.recordPayload(r.dataStreamID, r.trimPadding(input[:skippedSize]))
		}
		copiedSize := copy(r.header[r.headerSize:], input[skippedSize:])
		r.skippedSize, input = r.skippedSize-skippedSize, input[skippedSize+copiedSize:]
		if r.headerSize += copiedSize; r.headerSize == frameHeaderSize {
			r.beginFrame()
		}
	}
	return count, err
}

// trimPadding takes the first part of the skippedSize bytes that remain of a DATA frame.
func (r *frameReader) trimPadding(part []byte) []byte {
	start := 0
	if r.isPaddingSizeNext {
		start, r.paddingSize, r.isPaddingSizeNext = 1, int(part[0]), false
	}
	return part[start:max(min(len(part), r.skippedSize-r.paddingSize), start)]
}

func (r *frameReader) beginFrame() {
	r.dataStreamID = 0
	r.headerSize, r.skippedSize = 0, int(binary.BigEndian.Uint32(r.header[:])>>8)
	switch streamID := binary.BigEndian.Uint32(r.header[5:]) &^ (1 << 31); r.header[3] {
	case headersFrameType:
		r.openedStreamID = streamID
	case dataFrameType:
		r.dataStreamID, r.paddingSize, r.isPaddingSizeNext = streamID, 0, r.header[4]&paddedFlag != 0
		r.recordData(streamID, r.skippedSize)
	}
}
