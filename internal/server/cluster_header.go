package server

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// clusterHeader has a cluster's ID. With it, a client that spreads its calls over addresses keeps them in one cluster.
const clusterHeader = "tierkv-cluster"

// checkClusterHeader refuses a call that names another cluster. A node without a cluster also refuses an empty name.
func checkClusterHeader(header metadata.MD, r *router.Router) error {
	for _, expected := range header[clusterHeader] {
		if actual := r.GetClusterID(); actual == (keyspace.ClusterID{}) {
			return status.Error(codes.Unavailable, "the node is in no cluster yet")
		} else if expected != "" && expected != actual.String() {
			return status.Errorf(codes.Unavailable, "the node belongs to cluster %s, expected %.40q", actual, expected)
		}
	}
	return nil
}

func sendClusterHeader(ctx context.Context, r *router.Router) {
	_ = grpc.SetHeader(ctx, metadata.Pairs(clusterHeader, r.GetClusterID().String())) // It fails only for a call that has ended.
}
