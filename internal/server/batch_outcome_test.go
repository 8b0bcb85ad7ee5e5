package server

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// startColdKeyServer serves valueSize bytes for every key but those with the prefix "cold", which are retried.
func startColdKeyServer(t *testing.T, valueSize int) tierkvv1.KVClient {
	cluster := kvtest.NewCluster(keyspace.ClusterID{1}, "n1")
	cluster.SplitRange("h", 1)
	connection := startServerInMemory(t, router.Options{Scheduler: sched.NewReal(), Local: cluster.GetHandler(1), LocalAddress: "n1"})
	value := make([]byte, valueSize)
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if response := serve(); strings.HasPrefix(string(call.Key), "cold") {
			call.Complete(kv.Response{Status: kv.StatusRetry})
		} else if response.Status == kv.StatusNotFound {
			call.Complete(kv.Response{Value: value})
		} else {
			call.Complete(response)
		}
	})
	return tierkvv1.NewKVClient(connection)
}

// checkColdBatch reads coldCount cold keys and then hotCount others, of which each must succeed.
func checkColdBatch(t *testing.T, service tierkvv1.KVClient, coldCount, hotCount int, timeout time.Duration) {
	batch := &tierkvv1.BatchGetRequest{}
	for index := range coldCount + hotCount {
		batch.Keys = append(batch.Keys, fmt.Append(nil, map[bool]string{true: "cold", false: "hot"}[index < coldCount], index))
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	response, err := service.BatchGet(ctx, batch, grpc.MaxCallRecvMsgSize(kv.MaxBatchSize))
	if err != nil {
		t.Error(err)
	}
	for index, result := range response.GetResults() {
		if (codes.Code(result.GetCode()) == codes.OK) != (index >= coldCount) {
			t.Errorf("key %s has code %d: %s", batch.Keys[index], result.GetCode(), result.GetMessage())
			return
		}
	}
}

// The response precedes the deadline by only maxDeadlineMargin, which a scheduling delay can exceed in real time.
func TestColdKeysDoNotFailTheOtherKeysOfABatch(t *testing.T) {
	// A pooled pipeline must not enter or leave the bubble. Two collections empty the pool.
	resetPool := func() { runtime.GC(); runtime.GC() }
	resetPool()
	defer resetPool()
	testcheck.RunInBubble(t, func(t *testing.T) { checkColdBatch(t, startColdKeyServer(t, 10), 100, 200, 3*time.Second) })
}
