package client

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestBatchesHaveOneResultPerKey(t *testing.T) {
	client, _ := connectToModel(t)
	ctx, a, i, z := t.Context(), []byte("a"), []byte("i"), []byte("z")
	results, err := client.BatchWrite(ctx, []Write{{Key: a, Value: a}, {Key: i, Condition: RequirePresent()}, {Key: z}})
	requireError(t, err, ErrConditionFailed)
	for index, expected := range []error{nil, ErrConditionFailed, nil} {
		requireError(t, results[index], expected)
	}
	values, err := client.BatchGet(ctx, [][]byte{z, i, a, a})
	requireError(t, err, nil)
	if expected := []GetResult{{Value: []byte{}}, {Err: ErrNotFound}, {Value: a}, {Value: a}}; !reflect.DeepEqual(values, expected) {
		t.Errorf("results are %v, expected %v", values, expected)
	}
	_, err = client.BatchWrite(ctx, []Write{{Key: a, Delete: true, Condition: RequireValue(a)}})
	requireError(t, err, nil)
	_, err = client.Get(ctx, a)
	requireError(t, err, ErrNotFound)
}

func TestInvalidBatchHasNoEffect(t *testing.T) {
	client, cluster := connectToModel(t)
	var tooMany, tooLarge []Write
	value := make([]byte, MaxValueSize)
	for index := range MaxBatchCount + 1 {
		tooMany = append(tooMany, Write{Key: fmt.Append(nil, index)})
	}
	for _, write := range tooMany[:MaxBatchSize/MaxValueSize] {
		tooLarge = append(tooLarge, Write{Key: write.Key, Value: value})
	}
	for _, writes := range [][]Write{tooMany, tooLarge, {tooMany[0], {}}, {tooMany[0], tooMany[1], tooMany[0]}} {
		_, err := client.BatchWrite(t.Context(), writes)
		requireError(t, err, ErrInvalidArgument)
	}
	if count := cluster.GetWriteCount(); count > 0 {
		t.Errorf("%d writes were applied", count)
	}
}

func TestBatchEndsWithItsContext(t *testing.T) {
	client, cluster := connectToModel(t)
	ctx, cancel := context.WithCancel(t.Context())
	cluster.SetInterceptor(func(keyspace.NodeID, *kv.Call, func() kv.Response) { cancel() })
	_, err := client.BatchWrite(ctx, []Write{{Key: []byte("a")}})
	requireError(t, err, ErrOutcomeUnknown)
	_, err = client.BatchGet(ctx, [][]byte{[]byte("a")})
	requireError(t, err, ErrUnavailable)
}

func TestDeleteRangeFollowsUnknownSplits(t *testing.T) {
	client, cluster := connectToModel(t)
	ctx := t.Context()
	for _, key := range []string{"a", "b", "c", "j", "k/1", "x", "y", "y/1", "z"} {
		requireError(t, client.Put(ctx, []byte(key), nil), nil)
	}
	cluster.SplitRange("c", 2)
	cluster.SplitRange("k", 3)
	requireError(t, client.DeleteRange(ctx, []byte("b"), []byte("y")), nil)
	requireError(t, client.DeletePrefix(ctx, []byte("y/")), nil)
	requireError(t, client.DeleteRange(ctx, []byte("z"), []byte("z")), nil)
	requireError(t, client.DeleteRange(ctx, []byte("z"), []byte("a")), ErrInvalidArgument)
	requireError(t, client.DeleteRange(ctx, []byte("a"), nil), ErrInvalidArgument)
	requireError(t, client.DeleteRange(ctx, nil, make([]byte, 2*MaxKeySize)), ErrInvalidArgument)
	requireError(t, client.DeletePrefix(ctx, nil), ErrInvalidArgument)
	var keys []string
	for entry, err := range client.Scan(ctx, ScanOptions{}) {
		requireError(t, err, nil)
		keys = append(keys, string(entry.Key))
	}
	if expected := []string{"a", "y", "z"}; !slices.Equal(keys, expected) {
		t.Errorf("keys are %q, expected %q", keys, expected)
	}
}

func TestPartialDeleteRangeIsNotReportedAsRefused(t *testing.T) {
	client, cluster := connectToModel(t)
	cluster.SplitRange("x", 2)
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if string(call.Key) >= "x" {
			call.Complete(kv.Response{Status: kv.StatusFailed})
		} else {
			call.Complete(serve())
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireError(t, client.DeleteRange(ctx, []byte("x"), []byte("z")), ErrUnavailable)
	requireError(t, client.Put(ctx, []byte("w"), nil), nil)
	err := client.DeleteRange(ctx, []byte("w"), []byte("z"))
	if _, isPresent := cluster.GetValue("w"); isPresent {
		requireError(t, err, ErrUnavailable)
	} else {
		requireError(t, err, ErrOutcomeUnknown)
	}
}
