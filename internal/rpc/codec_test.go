package rpc

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
)

func FuzzFrameCodecMatchesProtobuf(f *testing.F) {
	for _, seed := range []string{"", "\x0a\x02hi", "\x0a\x02hi\x0a\x01x", "\x0a\x02hi\x10\x01", "\x0a\x05hi", "\x08\x01"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var actual, expected tierkvv1.Frame
		actualErr := newFrameCodec().Unmarshal(mem.BufferSlice{mem.SliceBuffer(data[:len(data)/2]), mem.SliceBuffer(data[len(data)/2:])}, &actual)
		if expectedErr := proto.Unmarshal(data, &expected); (actualErr == nil) != (expectedErr == nil) || actualErr == nil && !bytes.Equal(actual.GetData(), expected.GetData()) {
			t.Fatalf("decoded %q and %v, expected %q and %v", actual.GetData(), actualErr, expected.GetData(), expectedErr)
		}
		encoded, err := newFrameCodec().Marshal(&tierkvv1.Frame{Data: data})
		if err != nil || proto.Unmarshal(encoded.Materialize(), &expected) != nil || !bytes.Equal(expected.GetData(), data) {
			t.Fatalf("%q was encoded as %q with %v", data, encoded.Materialize(), err)
		}
	})
}
