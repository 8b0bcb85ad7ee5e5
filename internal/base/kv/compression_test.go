package kv

import (
	"bytes"
	"errors"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

func FuzzFrameCompression(f *testing.F) {
	f.Add(bytes.Repeat([]byte("key"), minCompressedSize))
	f.Add(s2.Encode(nil, make([]byte, maxCompressedSize+1)))
	f.Add(s2.Encode(nil, make([]byte, minCompressedSize))[:4])
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := DecompressFrame(append([]byte{compressedMarker}, data...))
		if len(frame) > maxCompressedSize || err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("got %d bytes and %v, expected at most %d or ErrCorrupt", len(frame), err, maxCompressedSize)
		}
		if message := CompressFrame(data); message != nil {
			frame, err := DecompressFrame(message)
			if err != nil || !bytes.Equal(frame, data) || !IsCompressedFrame(message) || len(message) >= len(data) {
				t.Errorf("%d bytes were compressed to %d, which gave %d and %v", len(data), len(message), len(frame), err)
			}
		}
	})
}
