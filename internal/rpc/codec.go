package rpc

import (
	"bytes"

	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
)

// frameDataField is the field number of Frame.data.
const frameDataField protowire.Number = 1

// frameCodec is the protobuf codec, except that it sends a Frame's data without a copy and receives it with one instead of two.
// The bytes on the wire are the same.
type frameCodec struct{ encoding.CodecV2 }

func newFrameCodec() frameCodec { return frameCodec{encoding.GetCodecV2(protocodec.Name)} }

func (c frameCodec) Marshal(message any) (mem.BufferSlice, error) {
	frame, isFrame := message.(*tierkvv1.Frame)
	if !isFrame {
		return c.CodecV2.Marshal(message)
	}
	header := protowire.AppendVarint(protowire.AppendTag(nil, frameDataField, protowire.BytesType), uint64(len(frame.GetData())))
	return mem.BufferSlice{mem.SliceBuffer(header), mem.SliceBuffer(frame.GetData())}, nil
}

func (c frameCodec) Unmarshal(data mem.BufferSlice, message any) error {
	if frame, isFrame := message.(*tierkvv1.Frame); isFrame {
		if value, isOnlyField := parseDataField(joinBuffers(data)); isOnlyField {
			frame.Data = value
			return nil
		}
	}
	return c.CodecV2.Unmarshal(data, message)
}

// joinBuffers is BufferSlice.Materialize without the clearing of the new slice.
func joinBuffers(buffers mem.BufferSlice) []byte {
	parts := make([][]byte, len(buffers))
	for i, buffer := range buffers {
		parts[i] = buffer.ReadOnlyData()
	}
	return bytes.Join(parts, nil)
}

func parseDataField(encoded []byte) (value []byte, isOnlyField bool) {
	number, wireType, tagSize := protowire.ConsumeTag(encoded)
	if number != frameDataField || wireType != protowire.BytesType {
		return nil, false
	}
	value, valueSize := protowire.ConsumeBytes(encoded[tagSize:])
	return value, tagSize+valueSize == len(encoded)
}
