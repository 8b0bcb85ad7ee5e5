package rpc

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
)

func FuzzFrameCodecAgreesWithProtobuf(f *testing.F) {
	f.Add([]byte("\x0a\x03abc"))
	f.Add([]byte("\x0a\x04abc"))
	f.Add([]byte("\x12\x01a"))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var expected tierkvv1.Frame
		var actual BorrowedFrame
		expectedErr := proto.Unmarshal(encoded, &expected)
		half := len(encoded) / 2
		err := frameCodec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded[:half]), mem.SliceBuffer(encoded[half:])}, &actual)
		defer actual.Release()
		if err == nil && (expectedErr != nil || !bytes.Equal(actual.Data, expected.GetData())) {
			t.Fatalf("decoded %q, expected %q and error %v", actual.Data, expected.GetData(), expectedErr)
		}
		if canonical, _ := proto.Marshal(&tierkvv1.Frame{Data: expected.GetData()}); err != nil && len(encoded) > 0 && bytes.Equal(canonical, encoded) {
			t.Fatalf("refused a valid frame: %v", err)
		}
	})
}
