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
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const (
	presenceRequestTimeout = 15 * time.Second
	// presenceTimeout is how long a requested eviction waits for an answer.
	presenceTimeout     = time.Second
	presenceConcurrency = 16
	// presenceLifetime, from the end of a request, lets the ranges of an object share it, and spaces the attempts to
	// repair it.
	presenceLifetime = 5 * time.Second
	// repairPeriod follows a suspension. Objects may be missing then, so an eviction by disk pressure waits until they
	// are found.
	repairPeriod = 10 * time.Minute
)

// inspector finds out whether the cold tables whose hot copies are about to be dropped are intact, and has the others
// rebuilt. lastcopy.JudgeRelease decides on its findings.
type inspector struct {
	*nodeapi.Services
	hasSeenConflict    atomic.Bool
	lastSuspensionTime atomic.Pointer[time.Time]

	contents *contentChecker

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

// NewInspector returns the node's inspector. Its repairs need Start on all nodes.
func NewInspector(services *nodeapi.Services) lastcopy.Inspector {
	g := &inspector{
		Services: services, contents: newContentChecker(services), checks: map[manifest.ObjectID]*presenceCheck{},
	}
	return g.inspectTables
}

func (g *inspector) readBucketState(cause lastcopy.Cause) lastcopy.BucketState {
	state := lastcopy.BucketState{
		IsUnavailable: g.Objects.IsUnavailable(), IsSuspended: g.Objects.CheckNotSuspended() != nil,
		HasConflict: g.Objects.HasBucketConflict(), IsCompared: g.Objects.IsBucketCompared(),
		IsExpiring: g.Objects.GetAnnouncedExpiration() != nil || g.Host.GetSystemState().BucketDamage.ExpiringObject != "",
	}
	if state.IsSuspended {
		g.lastSuspensionTime.Store(new(g.Scheduler.Now()))
	}
	last := g.lastSuspensionTime.Load()
	state.WasRecentlySuspended = last != nil && g.Scheduler.Now().Sub(*last) <= repairPeriod
	if state.IsSuspended || (state.HasConflict && !state.SkipsChecks(cause)) {
		g.hasSeenConflict.Store(true)
	}
	state.HasSeenConflict = g.hasSeenConflict.Load()
	return state
}

func (g *inspector) inspectTables(request lastcopy.Inspection) (lastcopy.BucketState, [][]lastcopy.Finding) {
	before := g.readBucketState(request.Cause)
	objects, findings := listRequiredObjects(request.Evictions, g.Scheduler.NewYielder())
	if before.IsSuspended || before.HasConflict || before.SkipsChecks(request.Cause) {
		return before, findings
	}
	deadline := g.Scheduler.Now().Add(presenceTimeout)
	if request.Cause == lastcopy.CauseAge {
		deadline = time.Time{}
	}
	presences := map[manifest.ObjectID]presence{}
	for index, result := range g.checkPresences(objects, request.Cause == lastcopy.CauseAge) {
		presences[objects[index].table.Object] = result
	}
	objects = slices.DeleteFunc(objects, func(object requiredObject) bool {
		return presences[object.table.Object] != presenceFound
	})
	getContent := g.checkFoundObjects(objects, request, deadline)
	for index, ofEviction := range findings {
		var missing []fingerprint
		for findingIndex := range ofEviction {
			finding := &ofEviction[findingIndex]
			switch object := finding.Reference.Table.Object; presences[object] {
			case presenceFound:
				finding.State = getContent(finding)
			case presenceNewlyMissing:
				finding.State, missing = lastcopy.TableDamaged, append(missing, object.GetFingerprint())
			case presenceMissing:
				finding.State = lastcopy.TableDamaged
			}
		}
		if key := request.Evictions[index].Span.Start; len(missing) > 0 {
			// A failed repair is repeated after presenceLifetime.
			g.Scheduler.Go(func() {
				_, _ = router.CallRange(g.Router, repairObjects, key, missing, g.Scheduler.Now().Add(requestTimeout))
			})
		}
	}
	// The requests can reveal a conflict or an expiration. A comparison counts only if it preceded them.
	after := g.readBucketState(request.Cause)
	after.IsCompared = before.IsCompared
	return after, findings
}

// checkFoundObjects reads the tables that the evictions could rebuild, and those that were found damaged before.
// The rest of a table that cannot be rebuilt would be read again at each eviction, so it counts as intact.
func (g *inspector) checkFoundObjects(
	objects []requiredObject, request lastcopy.Inspection, deadline time.Time,
) func(*lastcopy.Finding) lastcopy.TableState {
	var rebuildable, suspected []requiredObject
	wasDamaged := map[*manifest.Reference]bool{}
	for _, object := range objects {
		for _, reference := range slices.Concat(object.rebuildable, object.partial) {
			if damageTime, isKnown := request.FindDamageTime(reference); isKnown {
				wasDamaged[reference] = true
				g.contents.forgetIntactResult(reference, damageTime)
				suspected = append(suspected, requiredObject{rebuildable: []*manifest.Reference{reference}})
			}
		}
		object.rebuildable = slices.DeleteFunc(object.rebuildable, func(reference *manifest.Reference) bool {
			return wasDamaged[reference]
		})
		if len(object.rebuildable) > 0 {
			rebuildable = append(rebuildable, object)
		}
	}
	checkContents := g.contents.checkContents
	if request.Cause.IsDiskPressure() {
		checkContents = g.contents.checkObjects
	}
	getContent := checkContents(rebuildable, deadline)
	// A shared check of the whole object may precede the damage.
	getSuspectedContent := g.contents.checkContents(suspected, deadline)
	return func(finding *lastcopy.Finding) lastcopy.TableState {
		switch {
		case wasDamaged[finding.Reference]:
			return getSuspectedContent(finding.Reference)
		case finding.IsRebuildable:
			return getContent(finding.Reference)
		}
		return lastcopy.TableIntact
	}
}

// requiredObject has any table of an object, and the references to it of which evictions drop copies.
type requiredObject struct {
	table manifest.Table
	// An eviction prevents the rebuild of the first ones. It drops only some of the writes of the others.
	rebuildable, partial []*manifest.Reference
	// leader is that of one of the ranges of rebuildable, or zero.
	leader keyspace.NodeID
}

// listRequiredObjects returns the references of which the evictions drop copies, by object and by eviction.
func listRequiredObjects(
	evictions []lastcopy.Eviction, yielder sched.Yielder,
) (objects []requiredObject, findings [][]lastcopy.Finding) {
	indexByObject := map[manifest.ObjectID]int{}
	findings = make([][]lastcopy.Finding, len(evictions))
	for index, eviction := range evictions {
		yielder.YieldIfDue()
		for reference := range eviction.Cold.ListReferences() {
			if !eviction.DropsCopies(reference) {
				continue
			}
			objectIndex, isListed := indexByObject[reference.Table.Object]
			if !isListed {
				objectIndex, objects = len(objects), append(objects, requiredObject{table: reference.Table})
				indexByObject[reference.Table.Object] = objectIndex
			}
			object := &objects[objectIndex]
			finding := lastcopy.Finding{Reference: reference, IsRebuildable: eviction.PreventsRebuild(reference)}
			if finding.IsRebuildable {
				object.rebuildable = append(object.rebuildable, reference)
				object.leader = cmp.Or(object.leader, eviction.Leader)
			} else {
				object.partial = append(object.partial, reference)
			}
			findings[index] = append(findings[index], finding)
		}
	}
	return objects, findings
}

// checkPresences starts no further request once one has failed or, unless isByAge, has taken presenceTimeout.
func (g *inspector) checkPresences(objects []requiredObject, isByAge bool) []presence {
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
func (g *inspector) findCheck(table manifest.Table, mayStart bool) *presenceCheck {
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
func (g *inspector) runCheck(table manifest.Table, check *presenceCheck) {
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
