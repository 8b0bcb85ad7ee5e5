package gc

import (
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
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

// contentChecker reads the tables whose hot copies the node is about to evict, and has the corrupt ones rebuilt.
type contentChecker struct {
	*nodeapi.Services
	permits *sched.Semaphore
	objects *objectChecker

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
	permits := sched.NewSemaphore(services.Scheduler, contentConcurrency)
	return &contentChecker{Services: services, permits: permits, objects: newObjectChecker(services, permits), checks: map[referenceKey]*contentCheck{}}
}

// checkObjects is checkContents with the shared checks of whole objects. It reads only the tables for which those fail or
// find damage.
func (c *contentChecker) checkObjects(objects []requiredObject, deadline time.Time) func(*manifest.Reference) lastcopy.TableState {
	checks := make([]*objectCheck, len(objects))
	for index, object := range objects {
		checks[index] = c.objects.findCheck(object.rebuildable[0].Table, object.leader)
	}
	type objectResult struct {
		state          lastcopy.TableState
		damagedOffsets []int64
	}
	results := make(map[manifest.ObjectID]objectResult, len(objects))
	var unproven []requiredObject
	for index, object := range objects {
		result := objectResult{state: lastcopy.TableReadFailed}
		if check := checks[index]; check != nil {
			if c.Scheduler.Now().Sub(check.startTime) < presenceTimeout {
				_, _ = check.damagedOffsets.Wait(deadline)
			}
			if !check.damagedOffsets.IsResolved() {
				if !c.objects.isReaderSuspected(check) {
					result.state = lastcopy.TableBeingRead
				}
			} else if offsets, err := check.damagedOffsets.Wait(time.Time{}); err == nil {
				result = objectResult{lastcopy.TableIntact, offsets}
			}
		}
		if results[object.table.Object] = result; result.state == lastcopy.TableReadFailed {
			unproven = append(unproven, object)
		} else if len(result.damagedOffsets) > 0 {
			object.rebuildable = slices.DeleteFunc(slices.Clone(object.rebuildable), func(r *manifest.Reference) bool { return !containsOffset(result.damagedOffsets, r) })
			unproven = append(unproven, object)
		}
	}
	// The shared checks may have taken all the time until deadline.
	getContent := c.checkContents(unproven, c.Scheduler.Now().Add(presenceTimeout))
	return func(reference *manifest.Reference) lastcopy.TableState {
		switch result := results[reference.Table.Object]; {
		case result.state == lastcopy.TableReadFailed:
			return getContent(reference)
		case !containsOffset(result.damagedOffsets, reference):
			return result.state
		case getContent(reference) == lastcopy.TableIntact:
			// The damage is outside the reference's span.
			return lastcopy.TableIntact
		}
		return lastcopy.TableDamaged
	}
}

func containsOffset(offsets []int64, reference *manifest.Reference) bool {
	_, isFound := slices.BinarySearch(offsets, reference.Table.Offset)
	return isFound
}

// checkContents starts the checks that objects lack, and waits until deadline for those that are younger than presenceTimeout.
// With a zero deadline it waits for all. The result looks up one of their references.
func (c *contentChecker) checkContents(objects []requiredObject, deadline time.Time) func(*manifest.Reference) lastcopy.TableState {
	checks := map[referenceKey]*contentCheck{}
	for _, object := range objects {
		c.startCheck(object.rebuildable, checks)
	}
	for _, object := range objects {
		for _, reference := range object.rebuildable {
			check := checks[getReferenceKey(reference)]
			if check != nil && (deadline.IsZero() || c.Scheduler.Now().Sub(check.startTime) < presenceTimeout) {
				_, _ = check.damaged.Wait(deadline)
			}
		}
	}
	return func(reference *manifest.Reference) lastcopy.TableState {
		key := getReferenceKey(reference)
		if checks[key] == nil || !checks[key].damaged.IsResolved() {
			return lastcopy.TableBeingRead
		}
		switch isDamaged, err := checks[key].damaged.Wait(time.Time{}); {
		case err != nil:
			return lastcopy.TableReadFailed
		case isDamaged[key]:
			return lastcopy.TableDamaged
		}
		return lastcopy.TableIntact
	}
}

// forgetIntactResult makes the next check read reference again, if it has passed a check that began before damageTime.
func (c *contentChecker) forgetIntactResult(reference *manifest.Reference, damageTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := getReferenceKey(reference)
	check := c.checks[key]
	if check == nil || !check.startTime.Before(damageTime) || !check.damaged.IsResolved() {
		return
	}
	if isDamaged, err := check.damaged.Wait(time.Time{}); err == nil && !isDamaged[key] {
		delete(c.checks, key)
	}
}

// startCheck adds the checks of references to found.
func (c *contentChecker) startCheck(references []*manifest.Reference, found map[referenceKey]*contentCheck) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var unchecked []manifest.Reference
	for _, reference := range references {
		if c.checks[getReferenceKey(reference)] == nil {
			unchecked = append(unchecked, *reference)
		}
	}
	if len(unchecked) > 0 && c.activeCount < maxContentCheckCount {
		check := &contentCheck{startTime: c.Scheduler.Now(), damaged: sched.NewFuture[map[referenceKey]bool](c.Scheduler)}
		for i := range unchecked {
			c.checks[getReferenceKey(&unchecked[i])] = check
		}
		c.activeCount++
		c.Scheduler.Go(func() { c.runCheck(unchecked, check) })
	}
	for _, reference := range references {
		key := getReferenceKey(reference)
		found[key] = c.checks[key]
	}
}

func (c *contentChecker) runCheck(references []manifest.Reference, check *contentCheck) {
	var damaged []manifest.Reference
	err := errBucketFailing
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
