package gc

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

const (
	contentConcurrency = 8
	// maxContentCheckCount bounds the checks that run or wait, since urgent evictions do not wait for theirs.
	maxContentCheckCount = 1024
	// intactLifetime lets an eviction that was held, or no longer needed, use the result later.
	intactLifetime = 10 * time.Minute
)

type contentState uint8

const (
	// contentUnknown follows a failure of the bucket.
	contentUnknown contentState = iota
	contentPending
	contentIntact
	contentCorrupt
)

// contentChecker reads the tables whose hot copies the node is about to evict, and has the corrupt ones rebuilt.
type contentChecker struct {
	*nodeapi.Services
	permits *sched.Semaphore

	mutex       sync.Mutex
	checks      map[referenceKey]*contentCheck
	activeCount int
}

type referenceKey struct {
	object manifest.ObjectID
	offset int64
	span   keyspace.Span
}

func getReferenceKey(r *manifest.Reference) referenceKey {
	return referenceKey{r.Table.Object, r.Table.Offset, r.Span}
}

// contentCheck reads some references to one object. It resolves to the damaged ones.
type contentCheck struct {
	startTime time.Time
	damaged   *sched.Future[map[referenceKey]bool]
}

func newContentChecker(services *nodeapi.Services) *contentChecker {
	return &contentChecker{Services: services, permits: sched.NewSemaphore(services.Scheduler, contentConcurrency), checks: map[referenceKey]*contentCheck{}}
}

// checkContents starts the checks that objects lack, and waits until deadline for those that are younger than presenceTimeout.
// With a zero deadline it waits for all. The result looks up one of their references.
func (c *contentChecker) checkContents(objects [][]manifest.Reference, deadline time.Time) func(*manifest.Reference) contentState {
	checks := map[referenceKey]*contentCheck{}
	for _, references := range objects {
		c.startCheck(references, checks)
	}
	for _, references := range objects {
		for i := range references {
			check := checks[getReferenceKey(&references[i])]
			if check != nil && (deadline.IsZero() || c.Scheduler.Now().Sub(check.startTime) < presenceTimeout) {
				_, _ = check.damaged.Wait(deadline)
			}
		}
	}
	return func(reference *manifest.Reference) contentState {
		key := getReferenceKey(reference)
		if checks[key] == nil || !checks[key].damaged.IsResolved() {
			return contentPending
		}
		switch isDamaged, err := checks[key].damaged.Wait(time.Time{}); {
		case err != nil:
			return contentUnknown
		case isDamaged[key]:
			return contentCorrupt
		}
		return contentIntact
	}
}

// startCheck adds the checks of references to found.
func (c *contentChecker) startCheck(references []manifest.Reference, found map[referenceKey]*contentCheck) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	unchecked := slices.DeleteFunc(slices.Clone(references), func(r manifest.Reference) bool { return c.checks[getReferenceKey(&r)] != nil })
	if len(unchecked) > 0 && c.activeCount < maxContentCheckCount {
		check := &contentCheck{startTime: c.Scheduler.Now(), damaged: sched.NewFuture[map[referenceKey]bool](c.Scheduler)}
		for i := range unchecked {
			c.checks[getReferenceKey(&unchecked[i])] = check
		}
		c.activeCount++
		c.Scheduler.Go(func() { c.runCheck(unchecked, check) })
	}
	for i := range references {
		key := getReferenceKey(&references[i])
		found[key] = c.checks[key]
	}
}

func (c *contentChecker) runCheck(references []manifest.Reference, check *contentCheck) {
	var damaged []manifest.Reference
	err := errors.New("the bucket is failing")
	if c.permits.Acquire(1, time.Time{}); !c.Objects.IsUnavailable() {
		damaged, err = tiering.FindDamagedReferences(c.Services, references, presenceRequestTimeout)
	}
	c.permits.Release(1)
	isDamaged, keys := map[referenceKey]bool{}, make([]referenceKey, len(references))
	for i := range damaged {
		isDamaged[getReferenceKey(&damaged[i])] = true
	}
	for i := range references {
		keys[i] = getReferenceKey(&references[i])
	}
	check.damaged.Resolve(isDamaged, err)
	c.mutex.Lock()
	c.activeCount--
	c.mutex.Unlock()
	// A failed repair is repeated with the next check.
	_ = sched.RunParallel(c.Scheduler, len(damaged), repairConcurrency, func(index int) error {
		_ = tiering.RequestRepair(c.Services, damaged[index])
		return nil
	})
	if err == nil && len(damaged) == 0 {
		c.Scheduler.Sleep(intactLifetime)
	} else {
		c.Scheduler.Sleep(presenceLifetime)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		delete(c.checks, key)
	}
}
