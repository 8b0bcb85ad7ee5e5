package ownership_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// failingGetStore fails each get of the owner record and its backups, and answers all other requests.
type failingGetStore struct{ objstore.Store }

func (s failingGetStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if strings.Contains(name, "/owner") {
		return nil, fmt.Errorf("get %q: connection reset", name)
	}
	return s.Store.Get(name, offset, length, deadline)
}

// hangingGetStore is failingGetStore, except that those gets fail at their deadlines.
type hangingGetStore struct {
	failingGetStore
	cluster *nodetest.Cluster
}

func (s hangingGetStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if strings.Contains(name, "/owner") {
		s.cluster.Sleep(deadline.Sub(s.cluster.Now()))
	}
	return s.failingGetStore.Get(name, offset, length, deadline)
}

// runFencedOutage passes test a removed majority that has served through an outage of outageDuration, and its endpoints.
func runFencedOutage(t *testing.T, outageDuration time.Duration, test func(*nodetest.Cluster, []*switchedStore)) {
	runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		c.PutValue("value", "hot")
		resumeNodes := pauseNodes(c, isolateMajority(c)...)
		c.RequireNoError(recoverRanges(c))
		c.KillNode(c.Nodes[2])
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		resumeNodes()
		c.Sleep(outageDuration)
		test(c, endpoints)
	})
}

func TestRemovedMajorityStopsOnceCorruptingBucketAnswers(t *testing.T) {
	for offsetSeconds := range 5 {
		runFencedOutage(t, time.Duration(20+offsetSeconds)*time.Second, func(c *nodetest.Cluster, _ []*switchedStore) {
			c.Bucket.SetFaults(objstore.Faults{CorruptedNamePart: "/owner"})
			c.Sleep(400 * time.Millisecond)
			requireHotKeyStatus(t, c, 5*time.Second, kv.StatusRetry)
		})
	}
}

func TestRemovedMajorityFindsFenceWhileGetsFail(t *testing.T) {
	runFencedOutage(t, 20*time.Second, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		for _, endpoint := range endpoints {
			endpoint.Store = failingGetStore{endpoint.Store}
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(2500 * time.Millisecond)
		requireHotKeyStatus(t, c, 5*time.Second, kv.StatusRetry)
	})
}

func TestRemovedMajorityFindsFenceWhileGetsHang(t *testing.T) {
	runFencedOutage(t, 20*time.Second, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		for _, endpoint := range endpoints {
			endpoint.Store = hangingGetStore{failingGetStore{endpoint.Store}, c}
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(2500 * time.Millisecond)
		requireHotKeyStatus(t, c, 5*time.Second, kv.StatusRetry)
	})
}
