package gc

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const (
	presenceRequestTimeout = 15 * time.Second
	// presenceTimeout is how long a requested eviction waits for an answer.
	presenceTimeout     = time.Second
	presenceConcurrency = 16
	// presenceLifetime, from the end of a request, lets the ranges of an object share it, and spaces the attempts to repair it.
	presenceLifetime = 5 * time.Second
	// repairPeriod follows a suspension. Objects may be missing then, so an eviction by disk pressure waits until they are found.
	repairPeriod = 10 * time.Minute
	// urgentRepairTimeout is how long an urgent eviction waits for the repair of an object. A full follower may need
	// the space to learn that the object was replaced.
	urgentRepairTimeout = 30 * time.Second
)

// evictionGuard keeps the hot copies of an object that is missing or corrupt, and has it rebuilt.
// An eviction by age waits until its objects are found, since an earlier process may have uploaded them to a copy of
// the bucket.
type evictionGuard struct {
	*nodeapi.Services
	// hasSeenConflict makes a requested eviction wait for them too.
	hasSeenConflict    atomic.Bool
	lastSuspensionTime atomic.Pointer[time.Time]

	contents *contentChecker

	mutex  sync.Mutex
	checks map[manifest.ObjectID]*presenceCheck
	// damageTimes has the time at which each object was first found damaged, for repairPeriod.
	damageTimes map[manifest.ObjectID]time.Time
}

// presenceCheck is a request for an object that is running or has recently ended.
type presenceCheck struct {
	startTime time.Time
	isFound   *sched.Future[bool]
	// isReported is set once a caller has learned that the object is missing.
	isReported atomic.Bool
}

type presence uint8

const (
	presenceUnknown presence = iota
	presenceFound
	// presenceNewlyMissing goes to the first caller of a check, which requests the repair.
	presenceNewlyMissing
	presenceMissing
)

// NewEvictionGuard returns the node's guard. Its repairs need Start on all nodes.
func NewEvictionGuard(services *nodeapi.Services) nodeapi.EvictionGuard {
	guard := &evictionGuard{Services: services, checks: map[manifest.ObjectID]*presenceCheck{}}
	guard.contents, guard.damageTimes = newContentChecker(services), map[manifest.ObjectID]time.Time{}
	return func(cause nodeapi.EvictionCause, evictions []nodeapi.Eviction) []nodeapi.EvictionVerdict {
		// The checks of the objects' presence can reveal an expiration, so this follows them.
		verdicts := guard.judgeEvictions(cause, evictions)
		if services.Objects.GetAnnouncedExpiration() != nil {
			return slices.Repeat([]nodeapi.EvictionVerdict{nodeapi.EvictionBlocked}, len(evictions))
		}
		return verdicts
	}
}

func (g *evictionGuard) judgeEvictions(cause nodeapi.EvictionCause, evictions []nodeapi.Eviction) []nodeapi.EvictionVerdict {
	verdicts := make([]nodeapi.EvictionVerdict, len(evictions))
	if g.Objects.CheckNotSuspended() != nil {
		g.hasSeenConflict.Store(true)
		g.lastSuspensionTime.Store(new(g.Scheduler.Now()))
		return slices.Repeat([]nodeapi.EvictionVerdict{nodeapi.EvictionBlocked}, len(evictions))
	}
	last := g.lastSuspensionTime.Load()
	isRoutinePressure := cause >= nodeapi.EvictionByDiskPressure && (last == nil || g.Scheduler.Now().Sub(*last) > repairPeriod)
	if isRoutinePressure && (g.Objects.IsUnavailable() || g.Objects.HasBucketConflict()) {
		for index := range evictions {
			if evictions[index].AwaitsComparison {
				verdicts[index] = nodeapi.EvictionBlocked
			}
		}
		return verdicts
	}
	// An upload may have gone to a copy of the bucket while the objecting witness was silent, and a check would find it there.
	if g.Objects.HasBucketConflict() {
		g.hasSeenConflict.Store(true)
		return slices.Repeat([]nodeapi.EvictionVerdict{nodeapi.EvictionBlocked}, len(evictions))
	}
	isByAge, isCompared, deadline := cause == nodeapi.EvictionByAge, g.Objects.IsBucketCompared(), g.Scheduler.Now().Add(presenceTimeout)
	yielder := g.Scheduler.NewYielder()
	objects, required := listRequiredObjects(evictions, yielder)
	presences := g.checkPresences(objects, isByAge)
	var foundObjects []requiredObject
	for index, object := range objects {
		if presences[index] == presenceFound && len(object.rebuildable) > 0 {
			foundObjects = append(foundObjects, object)
		}
	}
	if isByAge {
		deadline = time.Time{}
	}
	checkContents := g.contents.checkContents
	if cause >= nodeapi.EvictionByDiskPressure {
		checkContents = g.contents.checkObjects
	}
	getContent := checkContents(foundObjects, deadline)
	mustBeFound, hasConflict := isByAge || g.hasSeenConflict.Load() && !isRoutinePressure, g.Objects.HasBucketConflict() && !isRoutinePressure
	for index, references := range required {
		var missing []fingerprint
		for _, r := range references {
			// The rest of a table that cannot be rebuilt would be read again at each eviction, and in vain.
			result, content := presences[r.objectIndex], contentIntact
			if result == presenceFound && r.isRebuildable {
				content = getContent(r.Reference)
			}
			var mayEvict bool
			isDamaged := result >= presenceNewlyMissing || content == contentCorrupt
			if isDamaged && evictions[index].OnDamage != nil {
				evictions[index].OnDamage(r.Reference)
			}
			switch {
			case isDamaged:
				isOverdue := g.measureDamageAge(r.Table.Object) > urgentRepairTimeout
				mayEvict = isOverdue && isRoutinePressure && cause == nodeapi.EvictionUrgent
			case result == presenceUnknown:
				mayEvict = !mustBeFound && cause != nodeapi.EvictionByDiskPressure
			case content == contentPending:
				mayEvict = cause == nodeapi.EvictionUrgent
			default:
				mayEvict = content == contentIntact || !isByAge
			}
			if evictions[index].AwaitsComparison && r.isRebuildable && cause >= nodeapi.EvictionByDiskPressure {
				// No automatic repair ends this wait, so a timeout would drop the last copies.
				if mayEvict = result == presenceFound && content == contentIntact; isDamaged {
					verdicts[index] = nodeapi.EvictionBlocked
				}
			}
			if !mayEvict || hasConflict || isByAge && !isCompared {
				verdicts[index] = max(verdicts[index], nodeapi.EvictionDelayed)
			}
			if result == presenceNewlyMissing {
				missing = append(missing, r.Table.Object.GetFingerprint())
			}
		}
		if key := evictions[index].State.Descriptor.Span.Start; len(missing) > 0 {
			// A failed repair is repeated after presenceLifetime.
			g.Scheduler.Go(func() {
				_, _ = router.CallRange(g.Router, repairObjects, key, missing, g.Scheduler.Now().Add(requestTimeout))
			})
		}
	}
	return verdicts
}

// measureDamageAge returns the time since its first call for object.
func (g *evictionGuard) measureDamageAge(object manifest.ObjectID) time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if _, isKnown := g.damageTimes[object]; !isKnown {
		g.damageTimes[object] = g.Scheduler.Now()
		g.Scheduler.Go(func() {
			g.Scheduler.Sleep(repairPeriod)
			g.mutex.Lock()
			defer g.mutex.Unlock()
			delete(g.damageTimes, object)
		})
	}
	return g.Scheduler.Now().Sub(g.damageTimes[object])
}

type requiredReference struct {
	*manifest.Reference
	objectIndex   int
	isRebuildable bool
}

// requiredObject has any table of an object, and the references to it whose rebuild an eviction prevents.
type requiredObject struct {
	table       manifest.Table
	rebuildable []*manifest.Reference
	// leader is that of one of their ranges, or zero.
	leader keyspace.NodeID
}

// listRequiredObjects returns the references of which the evictions drop copies, by object and by eviction.
func listRequiredObjects(evictions []nodeapi.Eviction, yielder sched.Yielder) (objects []requiredObject, required [][]requiredReference) {
	indexByObject := map[manifest.ObjectID]int{}
	required = make([][]requiredReference, len(evictions))
	for index, eviction := range evictions {
		yielder.YieldIfDue()
		for reference := range eviction.State.Manifest.ListReferences() {
			if !eviction.DropsCopies(reference) {
				continue
			}
			objectIndex, isListed := indexByObject[reference.Table.Object]
			if !isListed {
				objectIndex, objects = len(objects), append(objects, requiredObject{table: reference.Table})
				indexByObject[reference.Table.Object] = objectIndex
			}
			isRebuildable := eviction.PreventsRebuild(reference)
			if object := &objects[objectIndex]; isRebuildable {
				object.rebuildable, object.leader = append(object.rebuildable, reference), cmp.Or(object.leader, eviction.Leader)
			}
			required[index] = append(required[index], requiredReference{reference, objectIndex, isRebuildable})
		}
	}
	return objects, required
}

// checkPresences starts no further request once one has failed or, unless isByAge, has taken presenceTimeout.
func (g *evictionGuard) checkPresences(objects []requiredObject, isByAge bool) []presence {
	presences := make([]presence, len(objects))
	var isUnavailable atomic.Bool
	isUnavailable.Store(g.Objects.IsLabelAbsent())
	_ = sched.RunParallel(g.Scheduler, len(objects), presenceConcurrency, func(index int) error {
		check := g.findCheck(objects[index].table, !isUnavailable.Load())
		if check == nil {
			return nil
		}
		var deadline time.Time
		if !isByAge {
			deadline = check.startTime.Add(presenceTimeout)
		}
		switch isFound, err := check.isFound.Wait(deadline); {
		case err != nil:
			isUnavailable.Store(true)
		case isFound:
			presences[index] = presenceFound
		case check.isReported.Swap(true):
			presences[index] = presenceMissing
		default:
			presences[index] = presenceNewlyMissing
		}
		return nil
	})
	return presences
}

// findCheck returns the check of a table's object. Without one, it starts one if mayStart is set, and else returns nil.
func (g *evictionGuard) findCheck(table manifest.Table, mayStart bool) *presenceCheck {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.checks[table.Object] == nil && mayStart {
		check := &presenceCheck{startTime: g.Scheduler.Now(), isFound: sched.NewFuture[bool](g.Scheduler)}
		g.checks[table.Object] = check
		g.Scheduler.Go(func() { g.runCheck(table, check) })
	}
	return g.checks[table.Object]
}

// runCheck outlives a caller's wait, since a timeout would count as a failure of a bucket that is only slow.
func (g *evictionGuard) runCheck(table manifest.Table, check *presenceCheck) {
	name, deadline := g.GetObjectName(table.Object), check.startTime.Add(presenceRequestTimeout)
	attributes, err := g.Objects.GetAttributes(objstore.PriorityWarming, name, deadline)
	if errors.Is(err, objstore.ErrNotFound) {
		err = nil
	}
	check.isFound.Resolve(attributes.Size >= table.ObjectSize, err)
	g.Scheduler.Sleep(presenceLifetime)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.checks, table.Object)
}
