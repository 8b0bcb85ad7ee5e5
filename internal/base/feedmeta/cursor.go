package feedmeta

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const (
	cursorPrefix, compressedCursorPrefix = "tierkv-cursor-1:", "tierkv-cursor-2:"
	checksumSize                         = 4
	// maxPlainCursorSize leaves a gRPC message within 6 MiB.
	maxPlainCursorSize = 5 << 20
	// maxDecompressedCursorSize is what a request could carry without compression.
	maxDecompressedCursorSize = 32 << 20
)

// Cursor is what a consumer stores in order to continue.
type Cursor struct {
	FeedID ID   `cbor:"1,keyasint"`
	Part   Part `cbor:"2,keyasint,omitzero"`
	// Positions has the sequence 0 for keys that start at the feed's creation.
	Positions Positions `cbor:"3,keyasint"`
	// CompleteUntil is a time, in Unix nanoseconds, before which all acknowledged changes have been read. It only measures lag.
	CompleteUntil int64 `cbor:"4,keyasint,omitempty"`
}

// Encode returns one line of ASCII with a checksum. It compresses a cursor above maxPlainCursorSize.
func (c Cursor) Encode() []byte {
	data := codec.Marshal(c)
	if base64.RawURLEncoding.EncodedLen(len(data)) <= maxPlainCursorSize || len(data) > maxDecompressedCursorSize {
		return encodeCursorText(cursorPrefix, data)
	}
	return encodeCursorText(compressedCursorPrefix, s2.EncodeBetter(nil, data))
}

func encodeCursorText(prefix string, data []byte) []byte {
	data = binary.LittleEndian.AppendUint32(data, codec.ComputeChecksum(data))
	return base64.RawURLEncoding.AppendEncode([]byte(prefix), data)
}

// DecodeCursor is the inverse of Encode. It ignores a byte-order mark and surrounding white space, and fails with kv.StatusInvalid.
func DecodeCursor(text []byte) (cursor Cursor, _ error) {
	text, isCompressed := bytes.CutPrefix(bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff"))), []byte(compressedCursorPrefix))
	text, isPlain := bytes.CutPrefix(text, []byte(cursorPrefix))
	if isPlain == isCompressed {
		return Cursor{}, kv.NewError(kv.StatusInvalid, "the cursor does not start with %q", cursorPrefix)
	}
	data, err := base64.RawURLEncoding.AppendDecode(nil, text)
	end := len(data) - checksumSize
	if err != nil || end < 0 || codec.ComputeChecksum(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return Cursor{}, kv.NewError(kv.StatusInvalid, "the cursor is truncated or damaged: its checksum does not match")
	}
	if data = data[:end]; isCompressed {
		data, err = decompressCursor(data)
	}
	if err == nil {
		err = codec.Unmarshal(data, &cursor)
	}
	if err == nil {
		err = cursor.Positions.Validate()
	}
	if err != nil {
		return Cursor{}, kv.NewError(kv.StatusInvalid, "the cursor is invalid: %v", err)
	}
	return cursor, cursor.Part.Validate()
}

func decompressCursor(data []byte) ([]byte, error) {
	if size, _ := s2.DecodedLen(data); size > maxDecompressedCursorSize {
		return nil, fmt.Errorf("it has %d bytes, expected at most %d", size, maxDecompressedCursorSize)
	}
	return s2.Decode(nil, data)
}
