package gc_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// faultyStore applies the faults that a test sets while the cluster runs.
type faultyStore struct {
	objstore.Store
	*storeFaults
}

type storeFaults struct {
	// beforePut may block, or refuse a put.
	beforePut func(name string) error
	// corruptedPart selects the objects whose bodies get a flipped bit. Their attributes give no evidence of it.
	corruptedPart string
	// isListingCut hides all objects after the first deleted one, like a server that stops at delete markers.
	isListingCut bool
	deletedNames []string
}

func runWithFaults(t *testing.T, settings []string, test func(*nodetest.Cluster, *storeFaults)) {
	faults := &storeFaults{beforePut: func(string) error { return nil }}
	wrapStore := func(store objstore.Store) objstore.Store { return faultyStore{store, faults} }
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore, Settings: settings, LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
		c.WaitUntil("the first cycle completes", func() bool { return c.SumMetric("tierkv_gc_cycles_total", "completed") > 0 })
		test(c, faults)
	})
}

func (s faultyStore) isCorrupted(name string) bool {
	return s.corruptedPart != "" && strings.Contains(name, s.corruptedPart)
}

func (s faultyStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if err := s.beforePut(name); err != nil {
		return err
	}
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

func (s faultyStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	data, err := s.Store.Get(name, offset, length, deadline)
	if err == nil && s.isCorrupted(name) {
		data = slices.Clone(data)
		data[0] ^= 1
	}
	return data, err
}

func (s faultyStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	attributes, err := s.Store.GetAttributes(name, deadline)
	if s.isCorrupted(name) {
		attributes.HasChecksum, attributes.Version = false, "opaque"
	}
	return attributes, err
}

func (s faultyStore) Delete(names []string, deadline time.Time) error {
	s.deletedNames = append(s.deletedNames, names...)
	return s.Store.Delete(names, deadline)
}

func (s faultyStore) List(prefix, token string, deadline time.Time) ([]objstore.ObjectInfo, string, error) {
	objects, nextToken, err := s.Store.List(prefix, token, deadline)
	return slices.DeleteFunc(objects, func(object objstore.ObjectInfo) bool {
		return s.isListingCut && slices.ContainsFunc(s.deletedNames, func(name string) bool { return strings.HasPrefix(name, prefix) && name < object.Name })
	}), nextToken, err
}

func newRecoveryClient(c *nodetest.Cluster) recovery.Client {
	return recovery.Client{Router: c.Router, Deadline: c.GetDeadline()}
}

func publishPoint(c *nodetest.Cluster) keyspace.GCEpoch {
	report, err := gc.PublishPoint(c.Router, 0, c.GetDeadline())
	c.RequireNoError(err)
	return report.PointID
}

func getNewestPoint(c *nodetest.Cluster) system.RecoveryPoint {
	point, _ := c.ReadSystemState().Recovery.GetNewestPoint()
	return point
}

func getSummaryName(point system.RecoveryPoint) string {
	return fmt.Sprintf("recovery-points/%s/%020d-%016x", point.ClusterID, point.ID, point.Nonce)
}

func requireListedPoints(t *testing.T, c *nodetest.Cluster) {
	t.Helper()
	listed, err := newRecoveryClient(c).ListPoints()
	if expected := c.ReadSystemState().Recovery.Points; err != nil || !slices.Equal(listed, expected) {
		t.Fatalf("the listed points are %v with error %v, expected %v", listed, err, expected)
	}
}

func TestPointsAreStoredDuringGrace(t *testing.T) {
	runWithFaults(t, []string{"gc_interval=2s", "gc_grace=1m", "recovery_points=1"}, func(c *nodetest.Cluster, faults *storeFaults) {
		name := createGarbage(c)
		for range 10 {
			c.Sleep(5 * time.Second)
			if age := c.Now().Sub(time.Unix(0, getNewestPoint(c).Time)); age > 3*time.Second || !hasObject(c, name) {
				t.Fatalf("the newest point is %s old and hasObject is %t, expected at most 3s and true", age, hasObject(c, name))
			}
		}
		c.Sleep(2 * time.Minute)
		if others := slices.DeleteFunc(faults.deletedNames, func(deleted string) bool { return deleted != name }); len(others) != 1 {
			t.Fatalf("object %s was deleted %d times, expected once", name, len(others))
		}
	})
}

func TestCycleWithoutPointIsRepeatedSoon(t *testing.T) {
	runWithFaults(t, []string{"gc_interval=3m"}, func(c *nodetest.Cluster, faults *storeFaults) {
		first := getNewestPoint(c)
		faults.beforePut = func(name string) error {
			if strings.Contains(name, "/recovery/") {
				return objstore.ErrMisconfigured
			}
			return nil
		}
		c.Sleep(3*time.Minute + 20*time.Second)
		faults.beforePut = func(string) error { return nil }
		if c.Sleep(30 * time.Second); getNewestPoint(c).ID == first.ID || getNewestPoint(c).ID > first.ID+6 {
			t.Fatalf("the newest point is %d, expected 1 to 6 epochs after point %d", getNewestPoint(c).ID, first.ID)
		}
	})
}

func TestRunningCycleKeepsProtectedPoint(t *testing.T) {
	for _, assignment := range [][2]string{{"recovery_points", "100"}, {"gc_paused", "true"}} {
		for _, isFull := range []bool{false, true} {
			runWithFaults(t, []string{"recovery_points=1"}, func(c *nodetest.Cluster, faults *storeFaults) {
				c.PutValue("value", "a")
				c.TierAll()
				pointID, expected := publishPoint(c), c.CopyExpected()
				c.DeleteRange(keyspace.UserSpan)
				isChanged := false
				faults.beforePut = func(name string) error {
					if strings.HasPrefix(name, "recovery-points/") && !isChanged {
						isChanged = true
						c.Sleep(time.Second)
						c.SetSetting(assignment[0], assignment[1])
					}
					return nil
				}
				if isFull {
					if _, err := gc.RunCollection(c.Router, 0, c.Now().Add(500*time.Millisecond)); err == nil {
						t.Fatal("the full collection ended before its deadline")
					}
				} else {
					_, _ = gc.PublishPoint(c.Router, 0, c.GetDeadline())
				}
				c.Sleep(5 * time.Second)
				requireListedPoints(t, c)
				c.RequireNoError(newRecoveryClient(c).RecoverSpan(keyspace.UserSpan, pointID))
				c.RevertExpected(keyspace.UserSpan, expected)
				c.RequireIntact()
			})
		}
	}
}

func TestDelayedFullCollectionDropsNoLaterPoint(t *testing.T) {
	runWithFaults(t, nil, func(c *nodetest.Cluster, _ *storeFaults) {
		deliverAttempts := c.RecordAttempts(func(r *router.Router) error {
			_, err := gc.RunCollection(r, 0, c.GetDeadline())
			return err
		})
		pointID := publishPoint(c)
		deliverAttempts()
		if _, isKept := c.ReadSystemState().Recovery.FindPoint(pointID); !isKept {
			t.Fatalf("point %d was dropped", pointID)
		}
	})
}

func TestPointTimeFollowsTheChangesThatItHolds(t *testing.T) {
	runWithFaults(t, nil, func(c *nodetest.Cluster, _ *storeFaults) {
		c.PutValue("value", "a")
		c.TierAll()
		c.StopRanges(c.ListRanges()[0].Descriptor.ID)
		var resumedAt time.Time
		c.Go(func() {
			c.Sleep(5 * time.Second)
			resumedAt = c.Now()
			c.StopRanges()
		})
		publishPoint(c)
		if early := resumedAt.Sub(time.Unix(0, getNewestPoint(c).Time)); resumedAt.IsZero() || early > 0 {
			t.Fatalf("the point's time is %s before its range answered", early)
		}
	})
}

func TestUnreadablePointStillSuppliesSilentRange(t *testing.T) {
	for _, fault := range []string{"corrupt summary", "corrupt part", "deleted summary", "deleted part"} {
		runWithFaults(t, []string{"recovery_points=2"}, func(c *nodetest.Cluster, faults *storeFaults) {
			c.PutValue("value", "a")
			c.TierAll()
			publishPoint(c)
			publishPoint(c)
			expected, name := c.CopyExpected(), getSummaryName(getNewestPoint(c))
			if strings.HasSuffix(fault, "part") {
				name = c.Bucket.ListObjects(getNewestPoint(c).ClusterID.String() + "/recovery/")[2].Name
			}
			c.StopRanges(c.ListRanges()[0].Descriptor.ID)
			if strings.HasPrefix(fault, "corrupt") {
				faults.corruptedPart = name
			} else {
				c.RequireNoError(c.Bucket.Delete([]string{name}, c.GetDeadline()))
			}
			_, _ = gc.PublishPoint(c.Router, 0, c.GetDeadline())
			faults.corruptedPart = ""
			publishPoint(c)
			pointID := publishPoint(c)
			c.StopRanges()
			c.DeleteRange(keyspace.UserSpan)
			if err := newRecoveryClient(c).RecoverSpan(keyspace.UserSpan, pointID); err != nil {
				t.Errorf("%s: %v", fault, err)
				return
			}
			c.RevertExpected(keyspace.UserSpan, expected)
			c.RequireIntact()
		})
	}
}

func TestUnreadableSummarySelectsNoOlderPoint(t *testing.T) {
	runWithFaults(t, nil, func(c *nodetest.Cluster, faults *storeFaults) {
		publishPoint(c)
		newest := getNewestPoint(c)
		faults.corruptedPart = getSummaryName(newest)
		requireListedPoints(t, c)
		// This also selects the point's publication record.
		faults.corruptedPart = fmt.Sprintf("%016x", newest.Nonce)
		if points, err := newRecoveryClient(c).ListPoints(); err == nil {
			t.Fatalf("the listed points are %v, expected an error", points)
		}
	})
}

func TestShortListingHidesNoPointAndLosesNoObject(t *testing.T) {
	runWithFaults(t, []string{"recovery_points=3"}, func(c *nodetest.Cluster, faults *storeFaults) {
		for range 10 {
			createGarbage(c)
			publishPoint(c)
		}
		faults.isListingCut = true
		requireListedPoints(t, c)
		if report := c.CollectGarbage(); report.LostObjects+report.RepairedObjects > 0 {
			t.Fatalf("the report is %+v, expected no missing object", report)
		}
		requireListedPoints(t, c)
	})
}

func TestListOmitsPointAsSoonAsItIsDropped(t *testing.T) {
	runWithFaults(t, []string{"recovery_points=1"}, func(c *nodetest.Cluster, faults *storeFaults) {
		faults.beforePut = func(name string) error {
			if strings.Contains(name, "/published/") {
				return objstore.ErrMisconfigured
			}
			return nil
		}
		if _, err := gc.PublishPoint(c.Router, 0, c.GetDeadline()); err == nil {
			t.Fatal("the cycle succeeded without its publication record")
		}
		c.Sleep(3 * time.Second)
		requireListedPoints(t, c)
	})
}

func TestPointWithEarlierManifestStatesItsAge(t *testing.T) {
	runWithFaults(t, nil, func(c *nodetest.Cluster, _ *storeFaults) {
		c.PutValue("value", "a")
		writtenAt := c.Now()
		c.TierAll()
		c.Sleep(time.Minute)
		publishPoint(c)
		c.RequireNoError(c.Bucket.Delete([]string{getSummaryName(getNewestPoint(c))}, c.GetDeadline()))
		c.StopRanges(c.ListRanges()[0].Descriptor.ID)
		publishPoint(c)
		if excess := time.Unix(0, getNewestPoint(c).CompleteUntil).Sub(writtenAt); excess > 0 {
			t.Fatalf("CompleteUntil is %s after a write that the point lacks", excess)
		}
	})
}

// A successor adopts only the epochs up to the ID of the newest point in the bucket.
func TestSupersededCycleStoresNoSummaryWithLaterObjects(t *testing.T) {
	runWithFaults(t, nil, func(c *nodetest.Cluster, _ *storeFaults) {
		c.PutValue("value", "a")
		c.StopRanges(c.ListRanges()[0].Descriptor.ID)
		c.Go(func() { _, _ = gc.PublishPoint(c.Router, 0, c.Now().Add(time.Second)) })
		c.Sleep(2 * time.Second)
		issue := &rangestate.Command{System: &system.Command{IssueGCEpoch: &system.IssueGCEpoch{IsRequested: true}}}
		_, err := c.FindSystemLeader().GetHost().Propose(keyspace.SystemRangeID, issue).Wait(c.GetDeadline())
		c.RequireNoError(err)
		c.StopRanges()
		c.Sleep(20 * time.Second)
		requireListedPoints(t, c)
	})
}
