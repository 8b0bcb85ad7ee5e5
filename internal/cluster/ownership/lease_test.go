package ownership_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func requireHotKeyStatus(t *testing.T, c *nodetest.Cluster, timeout time.Duration, expected kv.Status) {
	t.Helper()
	response := c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("hot")}, c.Now().Add(timeout))
	if response.Status != expected {
		t.Fatalf("a get returned %+v, expected the status %v", response, expected)
	}
}

func TestSnapshotsOfAllDisksServeNothing(t *testing.T) {
	for _, hasSystemRange := range []bool{true, false} {
		runWithData(t, func(c *nodetest.Cluster) {
			restored := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: true})
			c.PutValue("new value", "hot")
			c.Sleep(10 * time.Second)
			killNodes(c, c.Nodes...)
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 500 * time.Millisecond, LatencyP99: 600 * time.Millisecond})
			if !hasSystemRange {
				restored.StopRanges(keyspace.SystemRangeID)
			}
			startNodes(restored, restored.Nodes...)
			requireHotKeyStatus(t, restored, 30*time.Second, kv.StatusRetry)
		})
	}
}

func TestIsolatedCopyOfRunningClusterAcceptsNoWrite(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		copied := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: true})
		c.Sleep(3 * time.Second)
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 500 * time.Millisecond, LatencyP99: 600 * time.Millisecond})
		if startNodes(copied, copied.Nodes...); deleteHotKey(copied) == nil {
			t.Error("the copy accepted a write")
		}
	})
}

func TestEitherSystemRangeOrBucketGrantsLeases(t *testing.T) {
	for name, beginOutage := range map[string]func(*nodetest.Cluster){
		"bucket errors":   func(c *nodetest.Cluster) { c.Bucket.SetFaults(objstore.Faults{IsDown: true}) },
		"bucket timeouts": func(c *nodetest.Cluster) { c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Hour}) },
		"system range":    func(c *nodetest.Cluster) { c.StopRanges(keyspace.SystemRangeID) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				requireService := func() {
					t.Helper()
					for range 100 {
						requireHotKeyStatus(t, c, 1500*time.Millisecond, kv.StatusOK)
						c.Sleep(200 * time.Millisecond)
					}
				}
				beginOutage(c)
				for index, member := range c.Nodes {
					c.KillNode(member)
					requireService()
					c.StartNode(member)
					requireService()
					other := c.Nodes[(index+1)%len(c.Nodes)]
					c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, member, other)
					requireService()
					isCutReported := false
					for _, checked := range c.Nodes {
						// One end may report the cut link, which the probe does only after it has found a lease.
						err, mayReportCut := checked.CheckServing(), !isCutReported && (checked == member || checked == other)
						if mayReportCut && err != nil && strings.Contains(err.Error(), "cannot reach 1 running nodes") {
							isCutReported = true
						} else {
							c.RequireNoError(err)
						}
					}
					c.SetLinkFaults(nodetest.LinkFaults{}, member, other)
				}
				killNodes(c, c.Nodes...)
				startNodes(c, c.Nodes...)
				requireHotKeyStatus(t, c, 3*time.Second, kv.StatusOK)
			})
		})
	}
}

// requireLeases fails unless every running node keeps its lease for duration.
func requireLeases(c *nodetest.Cluster, duration time.Duration) {
	for endTime := c.Now().Add(duration); c.Now().Before(endTime); c.Sleep(100 * time.Millisecond) {
		for _, member := range c.Nodes {
			if member.Node != nil {
				c.RequireNoError(member.CheckServing())
			}
		}
	}
}

// A node forwards the requests of its Redis and gRPC clients through its router.
func TestLeaseRenewalDoesNotWaitBehindForwardedRequests(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	// These reads exceed a connection's limit on the bytes in flight.
	const readCount = 8000
	runWithData(t, func(c *nodetest.Cluster) {
		key := strings.Repeat("k", kv.MaxKeySize)
		c.PutValue("value", key)
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Hour})
		forwarder := c.Nodes[1].GetRouter()
		submitRead := func(operation *router.Operation) {
			c.GoAfter(100*time.Millisecond, func() {
				operation.Deadline = c.Now().Add(10 * time.Second)
				forwarder.Submit(operation)
			})
		}
		request := kv.Request{Kind: kv.KindGet, Key: []byte(key)}
		for range readCount {
			submitRead(&router.Operation{Request: request, Completer: router.CompleterFunc(submitRead)})
			c.Sleep(time.Millisecond)
		}
		requireLeases(c, 12*time.Second)
	})
}

func TestImpairedBucketGrantsLeasesWithoutSystemRange(t *testing.T) {
	for name, impairBucket := range map[string]func(c *nodetest.Cluster, objectName string){
		"deleted record": func(c *nodetest.Cluster, objectName string) {
			c.RequireNoError(c.Bucket.Delete([]string{objectName}, c.GetDeadline()))
		},
		"damaged record": func(c *nodetest.Cluster, objectName string) {
			c.RequireNoError(c.Bucket.Put(objectName, []byte("truncated"), c.GetDeadline()))
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 30 * time.Millisecond, LatencyP99: 150 * time.Millisecond})
		},
		"slow answers": func(c *nodetest.Cluster, _ string) {
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 2500 * time.Millisecond})
		},
		"damaged record, then slow answers": func(c *nodetest.Cluster, objectName string) {
			c.RequireNoError(c.Bucket.Put(objectName, []byte("truncated"), c.GetDeadline()))
			c.Sleep(20 * time.Second)
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 1200 * time.Millisecond})
		},
		"errors": func(c *nodetest.Cluster, _ string) {
			c.Bucket.SetFaults(objstore.Faults{ErrorRate: 0.5, PartialWriteRate: 0.3, Throttle: 5})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				objectName := ownership.GetObjectName(c.ReadSystemState().ClusterID)
				c.StopRanges(keyspace.SystemRangeID)
				c.Sleep(time.Second)
				impairBucket(c, objectName)
				requireLeases(c, time.Minute)
			})
		})
	}
}

// shortBodyStore ends one body of the owner record early, and then fails its GETs until failsUntil.
type shortBodyStore struct {
	objstore.Store
	state *shortBodyState
}

type shortBodyState struct {
	cluster         *nodetest.Cluster
	failsUntil      time.Time
	hasEndedEarly   bool
	backupReadCount int
}

func (s shortBodyStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	data, err := s.Store.Get(name, offset, length, deadline)
	switch state := s.state; {
	case state.cluster == nil:
	case strings.Contains(name, "/owner-backup"):
		state.backupReadCount++
	case !strings.HasSuffix(name, "/owner"):
	case !state.hasEndedEarly:
		state.hasEndedEarly, state.failsUntil = true, state.cluster.Now().Add(3*time.Second)
		return data[:len(data)/2], err
	case state.cluster.Now().Before(state.failsUntil):
		return nil, objstore.ErrThrottled
	}
	return data, err
}

func TestOneShortBodyCostsLeaseRenewalNoSubstitute(t *testing.T) {
	state := new(shortBodyState)
	nodetest.Run(t, nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return shortBodyStore{store, state} }}, func(c *nodetest.Cluster) {
		// Without a leader, no node renews a claim.
		c.StopRanges(keyspace.SystemRangeID, keyspace.FirstUserRangeID)
		c.KillNode(c.FindSystemLeader())
		c.Sleep(10 * time.Second)
		state.cluster = c
		if requireLeases(c, 20*time.Second); !state.hasEndedEarly || state.backupReadCount > 0 {
			t.Errorf("hasEndedEarly is %t and backupReadCount %d, expected true and 0", state.hasEndedEarly, state.backupReadCount)
		}
	})
}
