package recovery_test

import (
	"errors"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
)

// newClientWithUnknownMethod fails the first failureCount calls of method, as a node of release 0.3 does.
func newClientWithUnknownMethod(c *nodetest.Cluster, method string, failureCount int) recovery.Client {
	client := newClient(c)
	client.Router = c.NewFilteredRouter(func(request *kv.Request) error {
		if request.Method != method || failureCount == 0 {
			return nil
		}
		failureCount--
		return kv.NewError(kv.StatusInvalid, "unknown method %q", method)
	})
	return client
}

func TestUpgradedNodeChecksObjectsInMixedCluster(t *testing.T) {
	runWithEachDamage(t, 3, func(t *testing.T, c *nodetest.Cluster, damage string) {
		point, client := publishIncompletePoint(c, damage), newClientWithUnknownMethod(c, "recovery.check_objects", 1)
		defer client.Router.Close()
		if err := client.RecoverSpan(keyspace.UserSpan, point.id); !errors.Is(err, recovery.ErrMissingObjects) {
			t.Fatalf("the error is %v, expected ErrMissingObjects", err)
		}
	})
}

// A paused node of 0.3 that resumes only reads the bucket, so no request of the command tells it from a stopped one.
func TestFaultModelLimitPreviousReleaseLeavesNoClaim(t *testing.T) {
	runWithSeparateSystemRange(t, version.PreviousCluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
		resumeNodes := pauseUserMajority(c)
		for _, isDryRun := range []bool{true, false} {
			client := newClient(c)
			client.IsDryRun = isDryRun
			if err := client.RecoverRanges(nil); !errors.Is(err, recovery.ErrUnobservableNodes) {
				t.Fatalf("isDryRun %t: the error is %v, expected ErrUnobservableNodes", isDryRun, err)
			}
		}
		resumeNodes()
		c.PutValue("new", "a")
		setUserMajorityCut(c, false)
		c.Sleep(20 * time.Second)
		killNodes(c, c.Nodes[:2]...)
		client := newClient(c)
		client.AreLostNodesStopped = true
		c.RequireNoError(client.RecoverRanges(nil))
		c.RequireContents()
	})
}

func TestSurvivorOfPreviousReleaseSkipsNoCheck(t *testing.T) {
	runWithSeparateSystemRange(t, version.PreviousCluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
		loseMajorityAfterDeletion(c, func() { publishPoint(c) })
		c.RequireNoError(c.Bucket.Delete([]string{findAddedObject(c, nil)}, c.GetDeadline()))
		client := newClientWithUnknownMethod(c, "recovery.inspect_piece", 1)
		defer client.Router.Close()
		if err := client.RecoverRanges(nil); !errors.Is(err, recovery.ErrMissingObjects) || !errors.Is(err, recovery.ErrUncertainKeys) {
			t.Fatalf("the error is %v, expected ErrMissingObjects and ErrUncertainKeys", err)
		}
	})
}
