package server

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/auth"
)

// resultDuration is how much earlier the reads of a batch end for each key, so that all results reach the caller before its deadline.
const resultDuration = 50 * time.Microsecond

func newResult(err error) *tierkvv1.Result {
	converted := status.Convert(err)
	return &tierkvv1.Result{Code: int32(converted.Code()), Message: shortenMessage(converted.Message())}
}

func checkBatch(requests []kv.Request) error {
	if err := kv.ValidateBatch(requests); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return nil
}

func (s *kvService) BatchGet(ctx context.Context, batch *tierkvv1.BatchGetRequest) (*tierkvv1.BatchGetResponse, error) {
	if err := kv.ValidateBatchCount(len(batch.GetKeys())); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if len(batch.GetKeys()) == 0 {
		sendClusterHeader(ctx, s.router)
		sendMembersHeader(ctx, s.router)
	}
	requests := make([]kv.Request, len(batch.GetKeys()))
	for i, key := range batch.GetKeys() {
		requests[i] = kv.Request{Kind: kv.KindGet, Key: key}
	}
	if err := checkBatch(requests); err != nil {
		return nil, err
	}
	deadline := getDeadline(ctx)
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/4, time.Duration(len(requests))*resultDuration)))
	defer cancel()
	responses := s.executeReads(ctx, kv.Request{Kind: kv.KindGet}, batch.GetKeys()...)
	results := make([]*tierkvv1.Result, len(responses))
	// In an outage, thousands of keys fail alike just before the deadline.
	failures := map[kv.Error]*tierkvv1.Result{}
	for i, response := range responses {
		if response.Status == kv.StatusOK {
			results[i] = &tierkvv1.Result{Value: response.Value}
			continue
		}
		failure := kv.Error{Status: response.Status, Message: response.Message}
		if results[i] = failures[failure]; results[i] != nil {
			continue
		}
		if response.Message == oversizeResponse.Message {
			results[i] = &tierkvv1.Result{Code: int32(codes.ResourceExhausted), Message: response.Message}
		} else {
			results[i] = newResult(convertError(response.GetError(), codes.Unavailable))
		}
		failures[failure] = results[i]
	}
	return &tierkvv1.BatchGetResponse{Results: results}, nil
}

var oversizeResponse = kv.Response{
	Status: kv.StatusInvalid, Message: fmt.Sprintf("the values have more than %d bytes; request this key again", kv.MaxBatchSize),
}

func (s *kvService) BatchWrite(ctx context.Context, batch *tierkvv1.BatchWriteRequest) (*tierkvv1.BatchWriteResponse, error) {
	if err := kv.ValidateBatchCount(len(batch.GetWrites())); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	requests, authorization := make([]kv.Request, len(batch.GetWrites())), findAuthorization(ctx)
	for i, write := range batch.GetWrites() {
		var err error
		if requests[i], err = newWriteRequest(write); err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "batch index %d: %v", i, err)
		}
		requests[i].Authorization = authorization
	}
	if err := checkBatch(requests); err != nil {
		return nil, err
	}
	results := make([]*tierkvv1.Result, len(requests))
	for i, response := range rpc.ExecuteBatch(ctx, s.router, requests, getDeadline(ctx)) {
		response = auth.AdoptDenial(ctx, response)
		results[i] = newResult(convertError(response.GetError(), refusedWriteCode))
	}
	return &tierkvv1.BatchWriteResponse{Results: results}, nil
}

func (s *kvService) DeleteRange(ctx context.Context, request *tierkvv1.DeleteRangeRequest) (*tierkvv1.DeleteRangeResponse, error) {
	span, err := router.NewDeleteSpan(request.GetPrefix(), request.GetStart(), request.GetEnd())
	if err == nil {
		deadline := getDeadline(ctx)
		err = s.router.DeleteRange(span, func(request kv.Request) kv.Response {
			request.Authorization = findAuthorization(ctx)
			return rpc.Execute(ctx, s.router, request, deadline)
		})
	}
	return &tierkvv1.DeleteRangeResponse{}, convertError(err, refusedWriteCode)
}
