package gc

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// repairPeriod follows a suspension. Objects may be missing then, so an eviction by disk pressure checks them too.
	repairPeriod = 10 * time.Minute
)

// evictionGuard keeps the hot copies of an object that has gone missing since the last cycle, and has it rebuilt.
// An eviction by age waits until its objects are found, since an earlier process may have uploaded them to a copy of
// the bucket.
type evictionGuard struct {
	*nodeapi.Services
	// hasSeenConflict makes a requested eviction wait for them too.
	hasSeenConflict    atomic.Bool
	lastSuspensionTime atomic.Pointer[time.Time]

	mutex  sync.Mutex
	checks map[manifest.ObjectID]*presenceCheck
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
	return guard.selectHeldEvictions
}

func (g *evictionGuard) selectHeldEvictions(cause nodeapi.EvictionCause, evictions []nodeapi.Eviction) []bool {
	isHeld := make([]bool, len(evictions))
	if g.Objects.CheckNotSuspended() != nil {
		g.hasSeenConflict.Store(true)
		g.lastSuspensionTime.Store(new(g.Scheduler.Now()))
		return slices.Repeat([]bool{true}, len(evictions))
	}
	// A full follower may need the space to learn that a missing object was replaced.
	last := g.lastSuspensionTime.Load()
	if cause == nodeapi.EvictionByDiskPressure && (last == nil || g.Scheduler.Now().Sub(*last) > repairPeriod) {
		return isHeld
	}
	// An upload may have gone to a copy of the bucket while the objecting witness was silent, and a check would find it there.
	if g.Objects.HasBucketConflict() {
		g.hasSeenConflict.Store(true)
		return slices.Repeat([]bool{true}, len(evictions))
	}
	isByAge, isCompared := cause == nodeapi.EvictionByAge, g.Objects.IsBucketCompared()
	tables, required := listRequiredTables(evictions)
	presences := g.checkPresences(tables, isByAge)
	mustBeFound, hasConflict := isByAge || g.hasSeenConflict.Load(), g.Objects.HasBucketConflict()
	for index, tableIndexes := range required {
		var missing []fingerprint
		for _, tableIndex := range tableIndexes {
			result := presences[tableIndex]
			mayEvict := result == presenceFound || result == presenceUnknown && !mustBeFound
			isHeld[index] = isHeld[index] || !mayEvict || hasConflict || isByAge && !isCompared
			if result == presenceNewlyMissing {
				missing = append(missing, tables[tableIndex].Object.GetFingerprint())
			}
		}
		if key := evictions[index].State.Descriptor.Span.Start; len(missing) > 0 {
			// A failed repair is repeated after presenceLifetime.
			g.Scheduler.Go(func() {
				_, _ = router.CallRange(g.Router, repairObjects, key, missing, g.Scheduler.Now().Add(requestTimeout))
			})
		}
	}
	return isHeld
}

// listRequiredTables returns one table of each object whose rebuild an eviction prevents, and each eviction's indexes into them.
func listRequiredTables(evictions []nodeapi.Eviction) (tables []manifest.Table, required [][]int) {
	indexByObject := map[manifest.ObjectID]int{}
	required = make([][]int, len(evictions))
	for index, eviction := range evictions {
		for reference := range eviction.State.Manifest.ListReferences() {
			if !eviction.PreventsRebuild(reference) {
				continue
			}
			object := reference.Table.Object
			if _, isListed := indexByObject[object]; !isListed {
				indexByObject[object], tables = len(tables), append(tables, reference.Table)
			}
			required[index] = append(required[index], indexByObject[object])
		}
	}
	return tables, required
}

// checkPresences starts no further request once one has failed or, unless isByAge, has taken presenceTimeout.
func (g *evictionGuard) checkPresences(tables []manifest.Table, isByAge bool) []presence {
	presences := make([]presence, len(tables))
	var isUnavailable atomic.Bool
	isUnavailable.Store(g.Objects.IsLabelAbsent())
	_ = sched.RunParallel(g.Scheduler, len(tables), presenceConcurrency, func(index int) error {
		check := g.findCheck(tables[index], !isUnavailable.Load())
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
