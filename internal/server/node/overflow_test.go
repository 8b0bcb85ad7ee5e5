package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

const followerDiskBytes = 8 * mebibyte

// outageCluster has one user range and a bucket that is down.
type outageCluster struct {
	*nodetest.Cluster
	leader, follower, third *nodetest.Member
	// isUploadRefused makes the bucket refuse data objects, so that overflow tables stay in use.
	isUploadRefused *bool
	// overflowGetCount counts the successful GETs of overflow objects.
	overflowGetCount *int
}

type uploadRefusingStore struct {
	objstore.Store
	isRefusing       *bool
	overflowGetCount *int
}

func (s uploadRefusingStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	data, err := s.Store.Get(name, offset, length, deadline)
	if err == nil && strings.Contains(name, "/overflow/") {
		*s.overflowGetCount++
	}
	return data, err
}

func (s uploadRefusingStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if *s.isRefusing && strings.Contains(name, "/data/") {
		return objstore.ErrMisconfigured
	}
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

// runDuringOutage limits the follower's disk to followerDiskBytes, and the others' to otherDiskBytes. Leaders keep no applied entries.
func runDuringOutage(t *testing.T, otherDiskBytes int64, test func(c outageCluster)) {
	t.Helper()
	runWithLogBudget(t, otherDiskBytes, 1, test)
}

func runWithLogBudget(t *testing.T, otherDiskBytes, logBudget int64, test func(c outageCluster)) {
	t.Helper()
	runWithRaftTuning(t, otherDiskBytes, multiraft.Tuning{LogBudget: logBudget}, test)
}

func runWithRaftTuning(t *testing.T, otherDiskBytes int64, tuning multiraft.Tuning, test func(c outageCluster)) {
	t.Helper()
	t.Parallel()
	isUploadRefused, overflowGetCount := new(bool), new(int)
	options := nodetest.Options{
		Tuning: node.Tuning{Raft: tuning}, Settings: []string{"auto_balance=false"},
		WrapStore: func(store objstore.Store) objstore.Store {
			return uploadRefusingStore{store, isUploadRefused, overflowGetCount}
		},
	}
	nodetest.Run(t, options, func(cluster *nodetest.Cluster) {
		c := outageCluster{Cluster: cluster, leader: cluster.Nodes[0], follower: cluster.Nodes[1], third: cluster.Nodes[2], isUploadRefused: isUploadRefused}
		c.overflowGetCount = overflowGetCount
		for i, limit := range []int64{otherDiskBytes, followerDiskBytes, otherDiskBytes} {
			c.KillNode(c.Nodes[i])
			enforceDiskLimit(t, c.Nodes[i], limit)
			c.StartNode(c.Nodes[i])
		}
		c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
		c.transferLeadership(c.leader)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		test(c)
	})
}

func (c outageCluster) transferLeadership(to *nodetest.Member) {
	_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, keyspace.MinKey, nodeapi.TransferRequest{NodeID: to.GetNodeID()}, c.GetDeadline())
	c.RequireNoError(err)
}

func (c outageCluster) countOverflowObjects() int {
	isOther := func(object objstore.ObjectInfo) bool { return !strings.Contains(object.Name, "/overflow/") }
	return len(slices.DeleteFunc(c.Bucket.ListObjects(""), isOther))
}

// requireRecovery ends the outage, and expects writes without the third node and then a bucket without overflow objects.
func (c outageCluster) requireRecovery() {
	c.Bucket.SetFaults(objstore.Faults{})
	c.WaitUntil("a write succeeds", func() bool {
		return c.Router.Execute(kv.Request{Kind: kv.KindDelete, Key: []byte("absent")}, c.Now().Add(time.Second)).Status == kv.StatusOK
	})
	c.WaitUntil("the follower has used the bucket", func() bool { return c.countOverflowObjects() > 0 })
	c.TierAll()
	c.WaitUntil("the overflow objects are collected", func() bool {
		c.CollectGarbage()
		return c.countOverflowObjects() == 0
	})
	c.RequireContents()
}

// overflowFollower leaves the follower with tables in the bucket, and keeps the range from uploading them.
func (c outageCluster) overflowFollower() {
	putRandomValues(c.Cluster, "bulk", followerDiskBytes)
	c.KillNode(c.third)
	*c.isUploadRefused = true
	c.Bucket.SetFaults(objstore.Faults{})
	c.WaitUntil("the follower has used the bucket", func() bool { return c.SumMetric("tierkv_overflow_bytes_total") > 0 })
	c.WaitUntil("the follower has caught up", func() bool {
		return !slices.Contains(c.ListRanges()[0].Stats.LaggingNodes, c.follower.GetNodeID())
	})
}

func TestRangeRecoversWhenSnapshotDoesNotFitBesideOldCopy(t *testing.T) {
	runDuringOutage(t, followerDiskBytes, func(c outageCluster) {
		putRandomValues(c.Cluster, "old", followerDiskBytes*45/100)
		c.KillNode(c.follower)
		putRandomValues(c.Cluster, "new", followerDiskBytes*5/100)
		// An incremental snapshot would fit, but none spans a range deletion.
		c.DeleteRange(keyspace.Span{Start: "absent", End: "absent0"})
		c.Sleep(2 * time.Second)
		c.StartNode(c.follower)
		c.Sleep(10 * time.Second)
		c.KillNode(c.third)
		c.Sleep(10 * time.Second)
		c.requireRecovery()
	})
}

func TestRangeRecoversWhenBacklogExceedsFollowerDisk(t *testing.T) {
	runDuringOutage(t, 8*followerDiskBytes, func(c outageCluster) {
		putRandomValues(c.Cluster, "bulk", 2*followerDiskBytes)
		c.KillNode(c.third)
		c.requireRecovery()
	})
}

// The follower has every committed entry, so no snapshot frees its disk, and the leader's longer log keeps it from being elected.
func TestRangeRecoversWhenUncommittedWriteDoesNotFit(t *testing.T) {
	runDuringOutage(t, 8*followerDiskBytes, func(c outageCluster) {
		putRandomValues(c.Cluster, "bulk", followerDiskBytes/2)
		c.Sleep(2 * time.Second)
		c.KillNode(c.follower)
		c.follower.DiskLimit = followerDiskBytes * 5 / 8
		c.StartNode(c.follower)
		c.Sleep(5 * time.Second)
		// The third node is not suspected yet, so the leader admits the write.
		c.PauseNode(c.third)
		c.Router.Execute(kv.Request{Kind: kv.KindDelete, Key: []byte("absent")}, c.Now().Add(10*time.Second))
		c.KillNode(c.third)
		c.requireRecovery()
	})
}

// A new leader knows no match index of the third node. The log that it kept for that node would also serve the follower, which has no space for it.
func TestLogKeptForDownMemberDoesNotPreventSnapshot(t *testing.T) {
	runWithLogBudget(t, 8*followerDiskBytes, 8*followerDiskBytes, func(c outageCluster) {
		putRandomValues(c.Cluster, "old", followerDiskBytes/2)
		c.Sleep(2 * time.Second)
		c.KillNode(c.follower)
		putRandomValues(c.Cluster, "new", followerDiskBytes/8)
		c.KillNode(c.third)
		c.Sleep(5 * time.Second)
		c.follower.DiskLimit = followerDiskBytes * 5 / 8
		c.StartNode(c.follower)
		c.requireRecovery()
	})
}

func TestLargeWriteStaysWithinFollowerDiskLimit(t *testing.T) {
	runDuringOutage(t, 32*followerDiskBytes, func(c outageCluster) {
		putRandomValues(c.Cluster, "bulk", followerDiskBytes*55/100)
		c.Sleep(5 * time.Second)
		c.PutValue(drawRandomValue(c.Cluster, followerDiskBytes*30/100), "large")
		c.Sleep(10 * time.Second)
		c.Bucket.SetFaults(objstore.Faults{})
		c.WaitUntil("all replicas match", func() bool { return len(c.FindProblems()) == 0 })
	})
}

func TestUploadedTablesAreEvictedForLargeWrite(t *testing.T) {
	runDuringOutage(t, 32*followerDiskBytes, func(c outageCluster) {
		c.Bucket.SetFaults(objstore.Faults{})
		for round := range 8 {
			putRandomValues(c.Cluster, fmt.Sprint("bulk", round, "/"), followerDiskBytes/8)
			c.TierAll()
		}
		c.KillNode(c.third)
		c.PutValue(drawRandomValue(c.Cluster, followerDiskBytes/8), "large")
		c.RequireContents()
	})
}

// The left half of the split refers to every table, although it has no key in any, and the follower has no space to compact them.
func TestEmptyReferencesDoNotKeepDiskFull(t *testing.T) {
	runDuringOutage(t, 8*followerDiskBytes, func(c outageCluster) {
		putRandomValues(c.Cluster, "bulk", followerDiskBytes/2)
		c.Sleep(2 * time.Second)
		c.KillNode(c.follower)
		c.follower.DiskLimit = followerDiskBytes * 5 / 8
		c.StartNode(c.follower)
		c.Sleep(5 * time.Second)
		c.SplitAt("b")
		c.DeleteRange(keyspace.NewPrefixSpan("bulk"))
		c.Sleep(5 * time.Second)
		c.KillNode(c.third)
		c.Sleep(2 * time.Second)
		c.PutValue("value", "key")
	})
}

func TestFollowerWithOverflowTablesIsCompleteReplica(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	t.Parallel()
	for name, test := range map[string]func(t *testing.T, c outageCluster){
		"as leader after a restart and a collection": func(_ *testing.T, c outageCluster) {
			c.KillNode(c.follower)
			c.StartNode(c.follower)
			c.StartNode(c.third)
			c.CollectGarbage()
			c.transferLeadership(c.follower)
			c.Bucket.SetFaults(objstore.Faults{PartialWriteRate: 0.3})
			c.RequireContents()
		},
		"in a split, erasure and merge without the bucket": func(t *testing.T, c outageCluster) {
			c.StartNode(c.third)
			c.Bucket.SetFaults(objstore.Faults{IsDown: true})
			c.SplitAt("bulk3")
			c.DeleteRange(keyspace.NewPrefixSpan("bulk4"))
			c.MergeAt("bulk3")
			if problems := c.FindProblems(); len(problems) != 1 || problems[0].Kind != verify.ProblemUnchecked {
				t.Errorf("verify found %v during the outage, expected one unchecked replica", problems)
			}
			c.Bucket.SetFaults(objstore.Faults{})
			c.RequireIntact()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDuringOutage(t, 8*followerDiskBytes, func(c outageCluster) {
				c.overflowFollower()
				test(t, c)
				if count := c.SumMetric("tierkv_replicas_damaged_total"); count > 0 {
					t.Errorf("%v replicas counted as damaged, expected none", count)
				}
			})
		})
	}
}

func TestLostOverflowObjectIsReplacedBySnapshot(t *testing.T) {
	runDuringOutage(t, 8*followerDiskBytes, func(c outageCluster) {
		c.overflowFollower()
		c.StartNode(c.third)
		c.Sleep(5 * time.Second)
		for _, object := range c.Bucket.ListObjects("") {
			if strings.Contains(object.Name, "/overflow/") {
				c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
			}
		}
		if problems := c.FindProblems(); len(problems) != 1 || problems[0].Kind != verify.ProblemHotData {
			t.Errorf("verify found %v, expected one replica with unreadable hot data", problems)
		}
		*c.isUploadRefused = false
		c.WaitUntil("all replicas match", func() bool { return len(c.FindProblems()) == 0 })
		c.RequireContents()
	})
}

// Each range deletion cuts every reference to an overflow table in two.
func TestVerifyReadsFragmentedOverflowTableOnce(t *testing.T) {
	runDuringOutage(t, 8*followerDiskBytes, func(c outageCluster) {
		c.overflowFollower()
		c.StartNode(c.third)
		countVerifyGets := func() int64 {
			initialCount := c.Bucket.GetRequestCounts().Get
			c.RequireIntact()
			return c.Bucket.GetRequestCounts().Get - initialCount
		}
		c.DeleteRange(keyspace.NewPrefixSpan("absent/"))
		expectedCount := countVerifyGets()
		for index := range 20 {
			c.DeleteRange(keyspace.NewPrefixSpan(keyspace.Key(fmt.Sprint("absent", index, "/"))))
		}
		if count := countVerifyGets(); count > 2*expectedCount {
			t.Errorf("verify sent %d GETs after the range deletions, expected about %d as before them", count, expectedCount)
		}
	})
}

// The follower has headroom by its own disk use. The write in flight exceeds the leader's call budget, which refuses others as overloaded.
func TestWritesGetDiskLimitWhileSnapshotWaitsForBucket(t *testing.T) {
	runDuringOutage(t, 8*followerDiskBytes, func(c outageCluster) {
		putRandomValues(c.Cluster, "old", followerDiskBytes/8)
		c.KillNode(c.follower)
		putRandomValues(c.Cluster, "new", followerDiskBytes)
		c.Sleep(2 * time.Second)
		c.StartNode(c.follower)
		c.Sleep(10 * time.Second)
		c.PauseNode(c.third)
		large := kv.Request{Kind: kv.KindPut, Key: []byte("absent"), Value: []byte(drawRandomValue(c.Cluster, followerDiskBytes/7))}
		c.Router.Execute(large, c.Now().Add(time.Second))
		c.KillNode(c.third)
		c.Sleep(30 * time.Second)
		if response := c.Router.Execute(kv.Request{Kind: kv.KindDelete, Key: []byte("absent")}, c.Now().Add(20*time.Second)); response.Status != kv.StatusDiskLimit {
			t.Errorf("the write ended with %v, expected the disk limit", response.GetError())
		}
		c.requireRecovery()
	})
}

func TestCollectionNamesSilentNodeWithOverflowObjects(t *testing.T) {
	runDuringOutage(t, 8*followerDiskBytes, func(c outageCluster) {
		c.overflowFollower()
		followerID := c.follower.GetNodeID()
		c.StartNode(c.third)
		c.WaitUntil("the third node has caught up", func() bool { return !c.third.GetHost().GetNodeLoad().IsCatchingUp })
		c.KillNode(c.follower)
		*c.isUploadRefused = false
		if report := c.CollectGarbage(); !slices.Equal(report.SilentNodeIDs, []keyspace.NodeID{followerID}) {
			t.Errorf("the report is %+v, expected node %d among the silent ones", report, followerID)
		}
	})
}
