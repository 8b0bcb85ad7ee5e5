package devcluster

import (
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// acceptOwnBucket is `tierkv bucket accept` after a restart of all nodes with serverURL, which leads to the cluster's own s3sim.
func (c *Cluster) acceptOwnBucket(serverURL string) error {
	deadline := time.Now().Add(readyTimeout)
	state, err := admin.GetSystemState(c.router, deadline)
	if err != nil || len(state.Bucket.Endpoints) == 0 {
		return err
	}
	endpoint, err := ownership.GetBucketEndpoint(c.router, 0, deadline)
	if err != nil || state.Bucket.PermitsEndpoint(endpoint) || !strings.HasPrefix(endpoint, serverURL+"/") {
		return err
	}
	return ownership.AcceptBucket(c.router, endpoint, deadline)
}
