package rpc

import (
	"fmt"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
)

// frameDataField is the number of the only field of tierkvv1.Frame.
const frameDataField = 1

// borrowedFrame is a tierkvv1.Frame whose data stays in gRPC's pooled buffer. The copy that protobuf makes would be a quarter of a busy node's garbage.
type borrowedFrame struct {
	data   []byte
	buffer mem.Buffer
}

func (f *borrowedFrame) release() {
	if f.buffer != nil {
		f.buffer.Free()
	}
	*f = borrowedFrame{}
}

// frameCodec is the protobuf codec, extended to a *borrowedFrame.
type frameCodec struct{ encoding.CodecV2 }

// NewCodec returns the codec that a server of NewServer needs. One that replaces it must wrap it.
func NewCodec() encoding.CodecV2 { return frameCodec{encoding.GetCodecV2(proto.Name)} }

// Marshal implements encoding.CodecV2.
func (c frameCodec) Marshal(message any) (mem.BufferSlice, error) {
	// gRPC reuses only buffers above 1 KiB, and most frames of responses are smaller.
	const minPooledSize = 4 << 10
	frame, isFrame := message.(*tierkvv1.Frame)
	if !isFrame || !mem.IsBelowBufferPoolingThreshold(len(frame.GetData())) {
		return c.CodecV2.Marshal(message)
	}
	pool := mem.DefaultBufferPool()
	buffer := pool.Get(minPooledSize)
	*buffer = protowire.AppendTag((*buffer)[:0], frameDataField, protowire.BytesType)
	*buffer = protowire.AppendBytes(*buffer, frame.GetData())
	return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, nil
}

// Unmarshal implements encoding.CodecV2.
func (c frameCodec) Unmarshal(data mem.BufferSlice, message any) error {
	frame, isFrame := message.(*borrowedFrame)
	if !isFrame {
		return c.CodecV2.Unmarshal(data, message)
	}
	frame.buffer = data.MaterializeToBuffer(mem.DefaultBufferPool())
	encoded := frame.buffer.ReadOnlyData()
	number, wireType, tagSize := protowire.ConsumeTag(encoded)
	if number == frameDataField && wireType == protowire.BytesType {
		if value, size := protowire.ConsumeBytes(encoded[tagSize:]); tagSize+size == len(encoded) {
			frame.data = value
			return nil
		}
	}
	return fmt.Errorf("a message of %d bytes is not a Frame with only the field data", len(encoded))
}
