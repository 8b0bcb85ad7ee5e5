package objstore

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func TestEndpointsShareMaxIdleConnectionCount(t *testing.T) {
	const requestCount, maxIdleCount, expectedIdleCount = 12, 8, 4
	var arrivals, requests sync.WaitGroup
	arrivals.Add(requestCount)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		arrivals.Done()
		arrivals.Wait()
		serveObject(writer, request)
	}))
	defer server.Close()
	bucket, err := OpenBucket(sched.NewReal(), S3Config{
		Endpoint: server.URL + "," + server.URL, Bucket: "bucket", UsePathStyle: true, AccessKey: "key", SecretKey: "secret",
		MaxIdleConnectionCount: maxIdleCount,
	})
	if err != nil {
		t.Fatal(err)
	}
	shard := bucket.(*Sharded).shards[0].(*S3)
	pool := &shard.transport.extentConnections
	pool.isExpiryScheduled = true // No timer closes a connection, however long the requests take.
	defer pool.closeIdle()
	for range requestCount {
		requests.Go(func() {
			if err := listRequestKinds(shard)["ranged get"](); err != nil {
				t.Error(err)
			}
		})
	}
	requests.Wait()
	if sdkLimit := shard.transport.sdkTransport.MaxIdleConns; len(pool.idle) != expectedIdleCount || sdkLimit != expectedIdleCount {
		t.Errorf("%d connections are idle and the SDK's limit is %d, expected %d each", len(pool.idle), sdkLimit, expectedIdleCount)
	}
}
