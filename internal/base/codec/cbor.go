// Package codec holds the encoding primitives that stored and wire formats share.
package codec

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/fxamacker/cbor/v2"
)

// ErrCorrupt marks bytes that fail a checksum or do not parse.
var ErrCorrupt = errors.New("corrupt data")

// ErrUnknownField marks intact data that another build wrote. Unlike ErrCorrupt, it is no reason to discard the data.
var ErrUnknownField = errors.New("a field is unknown to this release")

// maxElementCount bounds decoded arrays and maps; the directory of a 100,000-range cluster is the largest.
const maxElementCount = 1 << 22

var (
	// Strings are encoded as bytes because keys need not be UTF-8.
	encoder                = requireMode(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, String: cbor.StringToByteString, Time: cbor.TimeRFC3339Nano}.UserBufferEncMode())
	decoder, strictDecoder = newDecoder(cbor.ExtraDecErrorNone), newDecoder(cbor.ExtraDecErrorUnknownField)
	castagnoli             = crc32.MakeTable(crc32.Castagnoli)
)

func newDecoder(extraErrors cbor.ExtraDecErrorCond) cbor.DecMode {
	return requireMode(cbor.DecOptions{
		ByteStringToString: cbor.ByteStringToStringAllowed, FieldNameByteString: cbor.FieldNameByteStringAllowed,
		ByteStringToTime: cbor.ByteStringToTimeAllowed, MaxArrayElements: maxElementCount, MaxMapPairs: maxElementCount,
		ExtraReturnErrors: extraErrors,
	}.DecMode())
}

func requireMode[T any](mode T, err error) T {
	if err != nil {
		panic(err)
	}
	return mode
}

// Marshal encodes value as deterministic CBOR. It panics on a type that CBOR cannot represent.
func Marshal(value any) []byte {
	data, err := encoder.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

// MarshalInto is Marshal for a result that is part of buffer, and is valid until its Reset.
func MarshalInto(buffer *bytes.Buffer, value any) []byte {
	start := buffer.Len()
	if err := encoder.MarshalToBuffer(value, buffer); err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return buffer.Bytes()[start:]
}

// Unmarshal decodes CBOR into the pointer value, which does not alias data afterwards.
func Unmarshal(data []byte, value any) error { return decodeValue(decoder, data, value) }

// UnmarshalStrict is Unmarshal for replicated data, where a replica that ignored a field would diverge.
func UnmarshalStrict(data []byte, value any) error { return decodeValue(strictDecoder, data, value) }

func decodeValue(mode cbor.DecMode, data []byte, value any) error {
	err := mode.Unmarshal(data, value)
	if err == nil || errors.Is(err, ErrUnknownField) {
		return err
	}
	kind := ErrCorrupt
	if _, isUnknown := errors.AsType[*cbor.UnknownFieldError](err); isUnknown {
		kind = ErrUnknownField
	}
	return fmt.Errorf("%w: decode %T: %w", kind, value, err)
}

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// ExtendChecksum returns the CRC-32C of the bytes that gave checksum, followed by data.
func ExtendChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoli, data)
}
