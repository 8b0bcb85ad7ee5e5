package server

import (
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func newPutWrite(key string, value []byte, condition *tierkvv1.Condition) *tierkvv1.Write {
	return &tierkvv1.Write{Kind: &tierkvv1.Write_Put{Put: &tierkvv1.PutRequest{Key: []byte(key), Value: value, Condition: condition}}}
}

func requireCodes(t *testing.T, results []*tierkvv1.Result, expected ...codes.Code) {
	t.Helper()
	var actual []codes.Code
	for _, result := range results {
		actual = append(actual, codes.Code(result.GetCode()))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("codes are %v, expected %v", actual, expected)
	}
}

func TestBatchCallsAndDeleteRange(t *testing.T) {
	connection, _, _ := startServer(t)
	service, ctx := tierkvv1.NewKVClient(connection), t.Context()
	present := &tierkvv1.Condition{Kind: &tierkvv1.Condition_Exists{Exists: true}}
	written, err := service.BatchWrite(ctx, &tierkvv1.BatchWriteRequest{Writes: []*tierkvv1.Write{
		newPutWrite("a", []byte("1"), nil), newPutWrite("i", nil, present), newPutWrite("j", nil, nil), newPutWrite("z", nil, nil),
		{Kind: &tierkvv1.Write_Delete{Delete: &tierkvv1.DeleteRequest{Key: []byte("k")}}},
	}})
	requireCode(t, err, codes.OK)
	requireCodes(t, written.GetResults(), codes.OK, codes.FailedPrecondition, codes.OK, codes.OK, codes.OK)
	for _, invalid := range []*tierkvv1.Write{{}, newPutWrite("", nil, nil), newPutWrite("b", nil, &tierkvv1.Condition{}), newPutWrite("a", nil, nil)} {
		_, err = service.BatchWrite(ctx, &tierkvv1.BatchWriteRequest{Writes: []*tierkvv1.Write{newPutWrite("a", nil, nil), invalid}})
		requireCode(t, err, codes.InvalidArgument)
	}
	for _, invalid := range []*tierkvv1.DeleteRangeRequest{{}, {Start: []byte("b"), End: []byte("a")}, {Prefix: []byte("a"), End: []byte("b")}} {
		_, err = service.DeleteRange(ctx, invalid)
		requireCode(t, err, codes.InvalidArgument)
	}
	_, err = service.DeleteRange(ctx, &tierkvv1.DeleteRangeRequest{Start: []byte("b"), End: []byte("z")})
	requireCode(t, err, codes.OK)
	read, err := service.BatchGet(ctx, &tierkvv1.BatchGetRequest{Keys: [][]byte{[]byte("a"), []byte("j"), []byte("z")}})
	requireCode(t, err, codes.OK)
	if requireCodes(t, read.GetResults(), codes.OK, codes.NotFound, codes.OK); string(read.GetResults()[0].GetValue()) != "1" {
		t.Errorf("results are %v", read)
	}
}

func TestBatchGetIsBounded(t *testing.T) {
	connection, _, _ := startServer(t)
	service, ctx, keys := tierkvv1.NewKVClient(connection), t.Context(), [][]byte{[]byte("k")}
	_, err := service.BatchGet(ctx, &tierkvv1.BatchGetRequest{Keys: slices.Repeat(keys, kv.MaxBatchCount+1)})
	requireCode(t, err, codes.InvalidArgument)
	_, err = service.Put(ctx, &tierkvv1.PutRequest{Key: keys[0], Value: make([]byte, kv.MaxValueSize)})
	requireCode(t, err, codes.OK)
	const fittingCount = kv.MaxBatchSize / kv.MaxValueSize
	read, err := service.BatchGet(ctx, &tierkvv1.BatchGetRequest{Keys: slices.Repeat(keys, fittingCount+1)}, grpc.MaxCallRecvMsgSize(2*kv.MaxBatchSize))
	requireCode(t, err, codes.OK)
	requireCodes(t, read.GetResults(), append(make([]codes.Code, fittingCount), codes.ResourceExhausted)...)
}
