package gc

import (
	"errors"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

const (
	// objectConcurrency is the number of requests with which one object is read.
	objectConcurrency = contentConcurrency / 2
	// objectCheckTimeout is how long a node waits for another one's read, before it reads its own tables.
	objectCheckTimeout = 10 * time.Second
	// objectCheckLifetime applies on the reading node and again on the asking one.
	objectCheckLifetime = intactLifetime / 2
)

// checkObject takes any table of an object, and returns the offsets of the object's damaged tables in ascending order.
var checkObject = kv.NewQuery[manifest.Table, []int64]("gc.check_object", kv.ForNodes, kv.MetadataMemory)

var errBucketFailing = errors.New("the bucket is failing")

// objectChecker has a leader read a whole object once, for all replicas of all ranges in it (journal/eviction-checks.md).
// Evicting on a result of age T is as safe as if all replicas had evicted T earlier.
type objectChecker struct {
	*nodeapi.Services
	permits *sched.Semaphore

	mutex sync.Mutex
	// reads are this node's own. Only they answer other nodes, so that no two nodes wait for each other.
	reads, requests map[manifest.ObjectID]*objectCheck
	activeCount     int
}

// objectCheck resolves to the response of checkObject.
type objectCheck struct {
	startTime time.Time
	// readerID is the node that reads the object.
	readerID       keyspace.NodeID
	damagedOffsets *sched.Future[[]int64]
}

// isReaderSuspected reports whether check waits for another node that has stopped answering.
func (c *objectChecker) isReaderSuspected(check *objectCheck) bool {
	return check.readerID != c.NodeID && !c.Host.IsNodeAlive(check.readerID)
}

func newObjectChecker(services *nodeapi.Services, permits *sched.Semaphore) *objectChecker {
	c := &objectChecker{Services: services, permits: permits, reads: map[manifest.ObjectID]*objectCheck{}, requests: map[manifest.ObjectID]*objectCheck{}}
	nodeapi.RegisterNodeMethod(c.Methods, checkObject, c.serveCheckObject)
	return c
}

// findCheck returns the check of the object of sample, which it starts on leader if there is none.
// It returns nil if the caller must read its own tables.
func (c *objectChecker) findCheck(sample manifest.Table, leader keyspace.NodeID) *objectCheck {
	canStart := leader != 0 && sample.DirectorySize > 0 && (leader == c.NodeID || c.Host.IsNodeAlive(leader))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.requests[sample.Object] != nil:
		return c.requests[sample.Object]
	case c.reads[sample.Object] != nil || !canStart:
		return c.reads[sample.Object]
	case leader == c.NodeID:
		return c.startRead(sample)
	}
	return c.startCheck(c.requests, sample.Object, leader, func() ([]int64, error) {
		return router.CallNode(c.Router, checkObject, leader, sample, c.Scheduler.Now().Add(objectCheckTimeout))
	})
}

func (c *objectChecker) serveCheckObject(sample manifest.Table) ([]int64, error) {
	c.mutex.Lock()
	check := c.reads[sample.Object]
	if check == nil {
		check = c.startRead(sample)
	}
	c.mutex.Unlock()
	if check == nil {
		return nil, kv.NewError(kv.StatusFailed, "node %d has %d object checks in progress", c.NodeID, maxContentCheckCount)
	}
	offsets, err := check.damagedOffsets.Wait(c.Scheduler.Now().Add(objectCheckTimeout))
	if err != nil {
		// StatusRetry would make the caller's router repeat the request.
		return nil, kv.NewError(kv.StatusFailed, "check object %s: %v", sample.Object, err)
	}
	return offsets, nil
}

// startRead requires the mutex.
func (c *objectChecker) startRead(sample manifest.Table) *objectCheck {
	return c.startCheck(c.reads, sample.Object, c.NodeID, func() ([]int64, error) {
		c.permits.Acquire(objectConcurrency, time.Time{})
		defer c.permits.Release(objectConcurrency)
		if c.Objects.IsUnavailable() || c.Objects.HasBucketConflict() {
			return nil, errBucketFailing
		}
		return tiering.FindDamagedOffsets(c.Services, sample, objectConcurrency, presenceRequestTimeout)
	})
}

// startCheck requires the mutex. It returns nil if too many checks are in progress.
func (c *objectChecker) startCheck(
	checks map[manifest.ObjectID]*objectCheck, object manifest.ObjectID, readerID keyspace.NodeID, runCheck func() ([]int64, error),
) *objectCheck {
	if c.activeCount >= maxContentCheckCount {
		return nil
	}
	check := &objectCheck{startTime: c.Scheduler.Now(), readerID: readerID, damagedOffsets: sched.NewFuture[[]int64](c.Scheduler)}
	checks[object] = check
	c.activeCount++
	c.Scheduler.Go(func() {
		check.damagedOffsets.Resolve(runCheck())
		c.mutex.Lock()
		c.activeCount--
		c.mutex.Unlock()
		// A failure lasts as long, since the callers then read their own tables.
		c.Scheduler.Sleep(objectCheckLifetime)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(checks, object)
	})
	return check
}
