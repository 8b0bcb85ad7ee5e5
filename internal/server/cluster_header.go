package server

import (
	"context"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// clusterHeader has a cluster's ID. With it, a client that spreads its calls over addresses keeps them in one cluster.
const clusterHeader = "tierkv-cluster"

// membersHeader in a call asks for the same header in its response, with the comma-separated addresses of members.
const membersHeader = "tierkv-members"

const (
	// maxMemberCount bounds the connections that a client opens once its own endpoints fail.
	maxMemberCount = 16
	// maxMembersSize is half of the 8 KiB of metadata that gRPC clients accept by default.
	maxMembersSize = 4 << 10
)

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

func sendMembersHeader(ctx context.Context, r *router.Router) {
	if len(metadata.ValueFromIncomingContext(ctx, membersHeader)) == 0 {
		return
	}
	request := kv.GetRoutesRequest{Span: keyspace.Span{Start: keyspace.MinKey, End: keyspace.MinKey}}
	// Without the header, the client keeps the addresses that it has.
	if cluster, err := router.CallNode(r, kv.GetRoutes, 0, request, getDeadline(ctx)); err == nil {
		_ = grpc.SetHeader(ctx, metadata.Pairs(membersHeader, formatNewestMembers(cluster.Addresses)))
	}
}

// formatNewestMembers prefers the highest node IDs, since old nodes are replaced first.
func formatNewestMembers(addressByNodeID map[keyspace.NodeID]string) string {
	var addresses []string
	size := 0
	for _, nodeID := range slices.Backward(slices.Sorted(maps.Keys(addressByNodeID))) {
		address := addressByNodeID[nodeID]
		size += len(address) + 1
		if len(addresses) == maxMemberCount || size > maxMembersSize {
			break
		}
		if address != "" {
			addresses = append(addresses, address)
		}
	}
	return strings.Join(addresses, ",")
}
