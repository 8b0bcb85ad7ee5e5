package ownership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestDelayedBucketChangeDoesNotUndoAcceptance(t *testing.T) {
	changeBucket := kv.NewUndeclaredMethod[system.ChangeBucket, *system.State]("ownership.change_bucket")
	runWithData(t, func(c *nodetest.Cluster) {
		c.Sleep(10 * time.Second)
		endpoints := c.ReadSystemState().Bucket.Endpoints
		deliverAttempts := c.RecordAttempts(func(r *router.Router) error {
			for _, change := range []system.ChangeBucket{{Endpoint: "copy", WitnessEndpoint: endpoints[0]}, {IsRolledBack: true}} {
				if _, err := router.CallRange(r, changeBucket, keyspace.SystemKey, change, c.GetDeadline()); err != nil {
					return err
				}
			}
			return nil
		})
		if identity := c.ReadSystemState().Bucket; !identity.IsRolledBack || len(identity.Endpoints) != 2 {
			t.Fatalf("the bucket has %+v, expected a rollback and two endpoints", identity)
		}
		err := ownership.AcceptBucket(c.Router, endpoints[0], c.GetDeadline())
		c.RequireNoError(err)
		deliverAttempts()
		if identity := c.ReadSystemState().Bucket; identity.IsRolledBack || !slices.Equal(identity.Endpoints, endpoints) {
			t.Errorf("the bucket has %+v, expected no rollback and the endpoints %q", identity, endpoints)
		}
	})
}
