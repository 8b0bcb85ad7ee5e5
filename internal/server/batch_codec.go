package server

import (
	"io"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

// minPartSize is how much of a batch's message is decoded at once.
const minPartSize = 256 << 10

// visitParts passes data to visit in parts of whole fields, until that returns false, so that a large batch needs no
// contiguous copy. The last part has any malformed input. A part is valid only during the call.
func visitParts(data mem.BufferSlice, visit func(part []byte) bool) {
	reader := data.Reader()
	defer reader.Close()
	var buffer []byte
	defer func() { bytepool.Recycle(buffer) }()
	for neededSize := 0; reader.Remaining() > 0; {
		addedSize := min(max(neededSize, minPartSize), reader.Remaining())
		buffer = bytepool.Grow(buffer, addedSize)[:len(buffer)+addedSize]
		_, _ = io.ReadFull(reader, buffer[len(buffer)-addedSize:])
		partSize := len(buffer)
		if reader.Remaining() > 0 {
			partSize, neededSize = measureFields(buffer)
		}
		if !visit(buffer[:partSize]) {
			return
		}
		buffer = buffer[:copy(buffer, buffer[partSize:])]
	}
}

// measureFields returns the size of the complete fields at the start of encoded, and about how many bytes the next one lacks.
func measureFields(encoded []byte) (size, missingSize int) {
	for {
		_, _, length := protowire.ConsumeField(encoded[size:])
		if length < 0 {
			break
		}
		size += length
	}
	rest := encoded[size:]
	if _, wireType, tagLength := protowire.ConsumeTag(rest); tagLength > 0 && wireType == protowire.BytesType {
		if valueSize, sizeLength := protowire.ConsumeVarint(rest[tagLength:]); sizeLength > 0 {
			return size, int(min(valueSize, 1<<30)) + tagLength + sizeLength - len(rest)
		}
	}
	// Doubling keeps the time for malformed input linear.
	return size, len(rest)
}

// encodeResponse returns the parts of response's encoding, of which the last is not empty unless all are.
// Large values of a batch are parts of their own, so they are not copied.
func encodeResponse(response proto.Message) (parts mem.BufferSlice, last []byte, err error) {
	const valueFieldNumber = 3
	batch, isBatch := response.(*tierkvv1.BatchGetResponse)
	if !isBatch {
		last, err = proto.Marshal(response)
		return nil, last, err
	}
	results, firstIndex := batch.GetResults(), 0
	appendResults := func(endIndex int) {
		if err == nil {
			last, err = proto.MarshalOptions{}.MarshalAppend(last, &tierkvv1.BatchGetResponse{Results: results[firstIndex:endIndex]})
		}
	}
	for index, result := range results {
		// A result with a value has no other field.
		if value := result.GetValue(); len(value) > responsebudget.MaxSmallSize {
			appendResults(index)
			last = protowire.AppendTag(last, itemsFieldNumber, protowire.BytesType)
			last = protowire.AppendVarint(last, uint64(protowire.SizeTag(valueFieldNumber)+protowire.SizeBytes(len(value))))
			last = protowire.AppendVarint(protowire.AppendTag(last, valueFieldNumber, protowire.BytesType), uint64(len(value)))
			// gRPC returns only a buffer above 1 KiB to its pool.
			splitIndex := len(value) - 2<<10
			parts, last, firstIndex = append(parts, mem.SliceBuffer(last), mem.SliceBuffer(value[:splitIndex])), append([]byte(nil), value[splitIndex:]...), index+1
		}
	}
	appendResults(len(results))
	return parts, last, err
}
