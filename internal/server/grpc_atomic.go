package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/auth"
)

func newWriteRequest(write *tierkvv1.Write) (kv.Request, error) {
	switch kind := write.GetKind().(type) {
	case *tierkvv1.Write_Put:
		return newPutRequest(kind.Put)
	case *tierkvv1.Write_Delete:
		return newDeleteRequest(kind.Delete)
	default:
		return kv.Request{}, errors.New("write sets neither put nor delete")
	}
}

// newAtomicRequest also returns the request's mutations, in the memory of scratch.
func newAtomicRequest(message *tierkvv1.WriteAtomicallyRequest, scratch []kv.Mutation) (kv.Request, []kv.Mutation, error) {
	if err := kv.ValidateAtomicCount(len(message.GetWrites())); err != nil {
		return kv.Request{}, nil, err
	}
	mutations := scratch[:0]
	for index, write := range message.GetWrites() {
		request, err := newWriteRequest(write)
		if err != nil {
			return request, nil, fmt.Errorf("atomic write index %d: %w", index, err)
		}
		mutations = append(mutations, request.GetMutation())
	}
	request, err := kv.NewAtomicRequest(nil, mutations)
	return request, mutations, err
}

func listSkippedIndexes(response *kv.Response) (indexes []uint32) {
	for index, skipped := 0, response.GetSkipped(); len(indexes) < skipped.GetCount(); index++ {
		if skipped.Contains(index) {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

func (s *kvService) WriteAtomically(ctx context.Context, message *tierkvv1.WriteAtomicallyRequest) (*tierkvv1.WriteAtomicallyResponse, error) {
	request, _, err := newAtomicRequest(message, nil)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	request.Authorization = findAuthorization(ctx)
	response := rpc.Execute(ctx, s.router, request, getDeadline(ctx))
	return &tierkvv1.WriteAtomicallyResponse{SkippedIndexes: listSkippedIndexes(&response)}, convertError(response.GetError(), refusedWriteCode)
}

func (s *kvService) BatchWriteAtomically(
	ctx context.Context, batch *tierkvv1.BatchWriteAtomicallyRequest,
) (*tierkvv1.BatchWriteResponse, error) {
	requests, err := newAtomicBatch(batch, findAuthorization(ctx))
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	results := make([]*tierkvv1.Result, len(requests))
	for index, response := range rpc.ExecuteBatch(ctx, s.router, requests, getDeadline(ctx)) {
		response = auth.AdoptDenial(ctx, response)
		results[index] = newResult(convertError(response.GetError(), refusedWriteCode))
		results[index].SkippedIndexes = listSkippedIndexes(&response)
	}
	return &tierkvv1.BatchWriteResponse{Results: results}, nil
}

// newAtomicBatch refuses a batch whose result would depend on the order of its atomic writes, which run concurrently.
func newAtomicBatch(batch *tierkvv1.BatchWriteAtomicallyRequest, authorization *kv.Authorization) ([]kv.Request, error) {
	mutationCount := 0
	for _, message := range batch.GetAtomicWrites() {
		mutationCount += len(message.GetWrites())
	}
	if err := kv.ValidateBatchCount(max(mutationCount, len(batch.GetAtomicWrites()))); err != nil {
		return nil, err
	}
	requests, uses, size := make([]kv.Request, len(batch.GetAtomicWrites())), make(map[string]keyUse, mutationCount), 0
	var mutations []kv.Mutation
	for index, message := range batch.GetAtomicWrites() {
		var err error
		if requests[index], mutations, err = newAtomicRequest(message, mutations); err != nil {
			return nil, fmt.Errorf("batch index %d: %w", index, err)
		}
		requests[index].Authorization = authorization
		for _, mutation := range mutations {
			if size += len(mutation.Key) + len(mutation.Value) + len(mutation.Expected); size > kv.MaxBatchSize {
				return nil, fmt.Errorf("batch has more than %d bytes", kv.MaxBatchSize)
			}
			switch use, isRepeated := uses[string(mutation.Key)]; {
			case !isRepeated:
				uses[string(mutation.Key)] = keyUse{batchIndex: index, value: mutation.Value, isDelete: mutation.IsDelete, condition: mutation.Condition}
			case use.commutesWith(&mutation):
			case use.batchIndex == index:
				use.isOrdered = true
				uses[string(mutation.Key)] = use
			default:
				return nil, fmt.Errorf("batch indexes %d and %d write key %.200q differently, so their order would matter", use.batchIndex, index, mutation.Key)
			}
		}
	}
	return requests, nil
}

// keyUse is the first mutation of a key in a batch.
type keyUse struct {
	batchIndex int
	value      []byte
	isDelete   bool
	condition  kv.Condition
	// isOrdered is set if the same atomic write has another mutation of the key that does not commute with it.
	isOrdered bool
}

func (u keyUse) commutesWith(mutation *kv.Mutation) bool {
	if u.isOrdered || u.condition != mutation.Condition {
		return false
	}
	return u.condition.IsNewer() || u.condition == kv.ConditionNone && u.isDelete == mutation.IsDelete && bytes.Equal(u.value, mutation.Value)
}
