package kv

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
)

const (
	// compressedMarker precedes the S2 block of a frame. It differs from every frame version.
	compressedMarker = 1<<7 | frameVersion
	// minCompressedSize is about one packet, below which compression saves nothing.
	minCompressedSize = 1 << 10
	// maxCompressedSize bounds what a few received bytes can allocate. It covers a full page of a scan.
	maxCompressedSize = 1280 << 10
	// MaxCompressedRequestSize is the largest request frame that a router compresses.
	MaxCompressedRequestSize = 512<<10 + FrameHeaderSize
)

// CompressFrame returns a shorter form of a finished frame in a buffer of bytepool, or nil if there is none.
func CompressFrame(frame []byte) []byte {
	if len(frame) < minCompressedSize || len(frame) > maxCompressedSize {
		return nil
	}
	buffer := append(bytepool.Take(1+s2.MaxEncodedLen(len(frame))), compressedMarker)
	if size := 1 + len(s2.Encode(buffer[1:cap(buffer)], frame)); size < len(frame) {
		return buffer[:size]
	}
	bytepool.Recycle(buffer)
	return nil
}

// IsCompressedFrame reports whether message needs DecompressFrame before OpenFrame.
func IsCompressedFrame(message []byte) bool {
	return len(message) > 0 && message[0] == compressedMarker
}

// DecompressFrame reverses CompressFrame, into a buffer of bytepool.
func DecompressFrame(message []byte) ([]byte, error) {
	size, err := s2.DecodedLen(message[1:])
	if err != nil || size > maxCompressedSize {
		return nil, fmt.Errorf("%w: a compressed frame has no size of at most %d bytes", codec.ErrCorrupt, maxCompressedSize)
	}
	frame, err := s2.Decode(bytepool.Take(size), message[1:])
	if err != nil {
		return nil, fmt.Errorf("%w: compressed frame: %w", codec.ErrCorrupt, err)
	}
	return frame, nil
}
