package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
)

func TestScanReturnsItsProgressWhenARangeIsSlow(t *testing.T) {
	connection, cluster, _ := startServer(t)
	service := tierkvv1.NewKVClient(connection)
	for _, key := range []string{"a", "i", "z"} {
		_, err := service.Put(t.Context(), &tierkvv1.PutRequest{Key: []byte(key), Value: []byte("value")})
		requireCode(t, err, codes.OK)
	}
	// Node 2 leads the range from "h" to "p".
	cluster.SetInterceptor(func(nodeID keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if nodeID == 2 {
			call.Complete(kv.Response{Status: kv.StatusRetry})
		} else {
			call.Complete(serve())
		}
	})
	for _, test := range []struct {
		request                      *tierkvv1.ScanRequest
		expectedKeys, expectedResume string
	}{
		{&tierkvv1.ScanRequest{}, "a", "h"},
		{&tierkvv1.ScanRequest{Reverse: true}, "z", "p"},
	} {
		t.Run(test.expectedKeys+test.expectedResume, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			response, err := service.Scan(ctx, test.request)
			requireCode(t, err, codes.OK)
			keys := ""
			for _, entry := range response.GetEntries() {
				keys += string(entry.GetKey())
			}
			if resumeKey := string(response.GetResumeKey()); keys != test.expectedKeys || resumeKey != test.expectedResume {
				t.Errorf("the page has keys %q and resume key %q, expected %q and %q", keys, resumeKey, test.expectedKeys, test.expectedResume)
			}
		})
	}
}

func TestScanPageHasOneReadOfEachRange(t *testing.T) {
	connection, cluster, _ := startServer(t)
	service := tierkvv1.NewKVClient(connection)
	for index := range 3 * kvtest.PageEntryCount {
		_, err := service.Put(t.Context(), &tierkvv1.PutRequest{Key: fmt.Appendf(nil, "i%04d", index)})
		requireCode(t, err, codes.OK)
	}
	var readCount atomic.Int64
	cluster.SetInterceptor(func(nodeID keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		response := serve()
		if call.Kind == kv.KindScan && len(response.Value) > 0 {
			readCount.Add(1)
		}
		call.Complete(response)
	})
	for _, isReverse := range []bool{false, true} {
		entryCount := 0
		for request, hasMore := (&tierkvv1.ScanRequest{Reverse: isReverse}), true; hasMore; {
			response, err := service.Scan(t.Context(), request)
			requireCode(t, err, codes.OK)
			if count := readCount.Swap(0); count > 1 {
				t.Fatalf("a page with reverse=%t joins %d reads of one range, expected 1", isReverse, count)
			}
			if entryCount, hasMore = entryCount+len(response.GetEntries()), len(response.GetResumeKey()) > 0; isReverse {
				request.End = response.GetResumeKey()
			} else {
				request.Start = response.GetResumeKey()
			}
		}
		if entryCount != 3*kvtest.PageEntryCount {
			t.Errorf("the scan with reverse=%t has %d entries, expected %d", isReverse, entryCount, 3*kvtest.PageEntryCount)
		}
	}
}
