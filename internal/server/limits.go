package server

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

const (
	// transferTimeout is the time that a client has to send a unary request, or an HTTP request, and to accept an HTTP response.
	transferTimeout = 30 * time.Second
	maxHeaderSize   = 64 << 10
)

type requestTimerKey struct{}

// startRequestTimer runs when a call's headers arrive, and cancels a unary call whose message does not follow in time.
func startRequestTimer(ctx context.Context, info *tap.Info) context.Context {
	if !strings.HasPrefix(info.FullMethodName, "/tierkv.v1.KV/") {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	return context.WithValue(ctx, requestTimerKey{}, time.AfterFunc(transferTimeout, cancel))
}

func stopRequestTimer(ctx context.Context) {
	if timer, isSet := ctx.Value(requestTimerKey{}).(*time.Timer); isSet {
		timer.Stop()
	}
}

// batchCodec is the protobuf codec, except that it decodes only enough of a batch to show that it is too long.
// An empty item takes two bytes on the wire and fifty times that in memory.
type batchCodec struct{ encoding.CodecV2 }

func newBatchCodec() batchCodec { return batchCodec{rpc.NewCodec()} }

func (c batchCodec) Marshal(message any) (mem.BufferSlice, error) {
	if response, isEncoded := message.(encodedResponse); isEncoded {
		return response.parts, nil
	}
	return c.CodecV2.Marshal(message)
}

func (c batchCodec) Unmarshal(data mem.BufferSlice, message any) (err error) {
	batch, isBudgeted := message.(budgetedBatch)
	if isBudgeted {
		message = batch.Message
	}
	truncate := truncateBatch
	switch message.(type) {
	case *tierkvv1.BatchGetRequest, *tierkvv1.BatchWriteRequest, *tierkvv1.WriteAtomicallyRequest:
	case *tierkvv1.BatchWriteAtomicallyRequest:
		truncate = truncateAtomicBatch
	default:
		return c.CodecV2.Unmarshal(data, message)
	}
	proto.Reset(message.(proto.Message))
	itemCount := 0
	visitParts(data, func(part []byte) bool {
		encoded, addedCount := truncate(part, kv.MaxBatchCount-itemCount)
		// receiveUnlessRefused reports a refusal. gRPC would turn an error into INTERNAL.
		if itemCount += addedCount; isBudgeted && !batch.call.reserveWrites(itemCount) {
			return false
		}
		err = proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, message.(proto.Message))
		return err == nil && itemCount <= kv.MaxBatchCount
	})
	return err
}

const itemsFieldNumber = 1

// truncateBatch cuts a batch message after its first item above maxCount. It leaves malformed input to the decoder.
func truncateBatch(encoded []byte, maxCount int) (_ []byte, itemCount int) {
	size := 0
	for itemCount <= maxCount {
		number, wireType, length := protowire.ConsumeField(encoded[size:])
		if length < 0 {
			return encoded, itemCount
		}
		if size += length; number == itemsFieldNumber && wireType == protowire.BytesType {
			itemCount++
		}
	}
	return encoded[:size], itemCount
}

// truncateAtomicBatch is truncateBatch for a batch whose items are lists of writes, and counts those writes.
func truncateAtomicBatch(encoded []byte, maxCount int) (_ []byte, writeCount int) {
	for size := 0; ; {
		number, wireType, length := protowire.ConsumeField(encoded[size:])
		if length < 0 {
			return encoded, writeCount
		}
		if number == itemsFieldNumber && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(encoded[size:])
			item, _ := protowire.ConsumeBytes(encoded[size+tagLength:])
			item, itemCount := truncateBatch(item, kv.MaxBatchCount)
			if writeCount += max(itemCount, 1); writeCount > maxCount {
				return protowire.AppendBytes(slices.Clip(encoded[:size+tagLength]), item), writeCount
			}
		}
		size += length
	}
}
