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

// BorrowedFrame is a tierkvv1.Frame whose data stays in gRPC's pooled buffer. The copy that protobuf makes would be a quarter of a busy node's garbage.
type BorrowedFrame struct {
	Data   []byte
	buffer mem.Buffer
}

// Release ends the validity of Data.
func (f *BorrowedFrame) Release() {
	if f.buffer != nil {
		f.buffer.Free()
	}
	*f = BorrowedFrame{}
}

// frameCodec is the protobuf codec, extended to a *BorrowedFrame. It copies a Frame only once.
type frameCodec struct{ encoding.CodecV2 }

// NewCodec returns the codec of both ends of a stream. One that replaces it must wrap it.
func NewCodec() encoding.CodecV2 { return frameCodec{encoding.GetCodecV2(proto.Name)} }

// Marshal implements encoding.CodecV2.
func (c frameCodec) Marshal(message any) (mem.BufferSlice, error) {
	// gRPC reuses only buffers above 1 KiB, and most frames of responses are smaller.
	const minPooledSize = 4 << 10
	frame, isFrame := message.(*tierkvv1.Frame)
	if !isFrame {
		return c.CodecV2.Marshal(message)
	}
	pool := unclearedPool{}
	buffer := pool.Get(max(protowire.SizeTag(frameDataField)+protowire.SizeBytes(len(frame.GetData())), minPooledSize))
	*buffer = protowire.AppendTag((*buffer)[:0], frameDataField, protowire.BytesType)
	*buffer = protowire.AppendBytes(*buffer, frame.GetData())
	return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, nil
}

// Unmarshal implements encoding.CodecV2.
func (c frameCodec) Unmarshal(data mem.BufferSlice, message any) (err error) {
	switch frame := message.(type) {
	case *BorrowedFrame:
		frame.buffer = data.MaterializeToBuffer(unclearedPool{})
		frame.Data, err = parseFrame(frame.buffer.ReadOnlyData())
	case *tierkvv1.Frame:
		frame.Data, err = parseFrame(data.Materialize())
	default:
		err = c.CodecV2.Unmarshal(data, message)
	}
	return err
}

// parseFrame returns the part of encoded that is the frame's data.
func parseFrame(encoded []byte) ([]byte, error) {
	number, wireType, tagSize := protowire.ConsumeTag(encoded)
	if number == frameDataField && wireType == protowire.BytesType {
		if value, size := protowire.ConsumeBytes(encoded[tagSize:]); tagSize+size == len(encoded) {
			return value, nil
		}
	}
	return nil, fmt.Errorf("a message of %d bytes is not a Frame with only the field data", len(encoded))
}
