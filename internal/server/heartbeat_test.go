package server

import (
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestHeartbeatsAfterAnnouncementNeedInput(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		// As in a router, a static window turns off the pings that would follow each heartbeat.
		connection := startServerWithoutCluster(t, grpc.WithStaticConnWindowSize(1<<20))
		stream, err := tierkvv1.NewBatchClient(connection).Exchange(t.Context())
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, stream.Send(&tierkvv1.Frame{Data: kv.FinishFrame(kv.BeginFrame(nil, kv.NewDeduplicationTime(time.Now())))}))
		heartbeats := make(chan struct{}, 1000)
		go func() {
			for _, err := stream.Recv(); err == nil; _, err = stream.Recv() {
				heartbeats <- struct{}{}
			}
		}()
		time.Sleep(time.Second)
		previousCount := len(heartbeats)
		if time.Sleep(time.Second); len(heartbeats) != previousCount {
			t.Error("the node sends heartbeats without input")
		}
		// The call stands for a part of the announced frame.
		_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		testcheck.RequireNoError(t, err)
		if time.Sleep(time.Second); len(heartbeats) == previousCount {
			t.Error("the node sends no heartbeat after input")
		}
	})
}
