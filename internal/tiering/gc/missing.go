package gc

import (
	"errors"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

const (
	// repairConcurrency is high because a node packs the tables that it rebuilds at the same time into one object.
	repairConcurrency = 2048
	repairTimeout     = 10 * time.Minute
)

// repairObjects makes a range rebuild its references to the objects with the given fingerprints.
var repairObjects = kv.NewCommand[[]fingerprint, repairResponse](
	"gc.repair_objects", kv.ForNodes, kv.AuditName,
	kv.NoFence("it replaces only a table that is still referenced and damaged, by equal content"), kv.MetadataMemory)

type repairResponse struct {
	Span     keyspace.Span       `cbor:"1,keyasint"`
	Repaired []manifest.ObjectID `cbor:"2,keyasint,omitempty"`
	Lost     []manifest.ObjectID `cbor:"3,keyasint,omitempty"`
}

func (r repairResponse) GetSpan() keyspace.Span { return r.Span }

func (c *collector) serveRepairObjects(target nodeapi.RangeTarget, missing []fingerprint) (repairResponse, error) {
	// A stale manifest names objects that another cycle has rightly deleted.
	state, err := tiering.ReadCurrentState(c.Services, target.State.Descriptor.ID)
	if err != nil {
		return repairResponse{}, err
	}
	response := repairResponse{Span: state.Descriptor.Span}
	for reference := range state.Manifest.ListReferences() {
		object := reference.Table.Object
		if !slices.Contains(missing, object.GetFingerprint()) {
			continue
		}
		// A listing can end early, so only a request for the object proves that it is missing.
		attributes, err := c.Objects.GetAttributes(objstore.PriorityCollection, c.GetObjectName(object), c.getDeadline())
		if err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return response, kv.NewError(kv.StatusFailed, "%v", err)
		} else if attributes.Size >= reference.Table.ObjectSize {
			continue
		}
		switch err := tiering.RepairReference(c.Services, state, *reference); {
		case err == nil:
			response.Repaired = append(response.Repaired, object)
		case kv.GetStatus(err) == kv.StatusRetry:
			return response, err
		default:
			response.Lost = append(response.Lost, object)
		}
	}
	return response, nil
}

// repairMissingObjects has the referenced objects that the listing lacks rebuilt, and counts them in the report.
// Each was stored before its commit, which preceded the walk, so the listing cannot have been too early.
func (c *collector) repairMissingObjects(state *system.State, found *findings, listed []fingerprint) error {
	var mutex sync.Mutex
	isRepaired, isLost := map[manifest.ObjectID]bool{}, map[manifest.ObjectID]bool{}
	collectResponse := func(response repairResponse) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, id := range response.Repaired {
			isRepaired[id] = true
		}
		for _, id := range response.Lost {
			isLost[id] = true
		}
	}
	missing := found.uses.listMissing()
	err := sched.RunParallel(c.Scheduler, len(missing), repairConcurrency, func(index int) error {
		options := rangewalk.Options{Span: missing[index].span, Concurrency: 1, CallTimeout: repairTimeout}
		return rangewalk.CallAll(c.Router, repairObjects, missing[index].fingerprints, options, collectResponse)
	})
	slices.Sort(listed)
	for _, snapshot := range state.Snapshots.Published {
		if err == nil {
			err = c.repairSnapshotObjects(snapshot, listed, func(id manifest.ObjectID, isRebuilt bool) {
				mutex.Lock()
				defer mutex.Unlock()
				if isRepaired[id] = true; !isRebuilt {
					isLost[id] = true
				}
			})
		}
	}
	maps.DeleteFunc(isRepaired, func(id manifest.ObjectID, _ bool) bool { return isLost[id] })
	found.report.RepairedObjects, found.report.LostObjects = len(isRepaired), len(isLost)
	if len(isRepaired) > 0 {
		c.Logger.Warn("rebuilt objects that were missing from the bucket", "object_count", len(isRepaired))
	}
	if len(isLost) > 0 {
		lost := slices.SortedFunc(maps.Keys(isLost), manifest.ObjectID.Compare)
		first := c.GetObjectName(lost[0])
		c.Logger.Error("referenced objects are missing from the bucket", "object_count", len(isLost), "first", first)
		found.report.FirstLostObject = first
		found.lostObjects = lost[:min(len(lost), system.MaxListedObjectCount)]
	}
	return err
}

// detectVersioning examines an object, since reading the bucket's configuration needs a further permission.
// It repeats the previous result if that fails.
func (c *collector) detectVersioning(newest manifest.ObjectID) bool {
	if newest != (manifest.ObjectID{}) {
		name, deadline := c.GetObjectName(newest), c.getDeadline()
		if attributes, err := c.Objects.GetAttributes(objstore.PriorityCollection, name, deadline); err == nil {
			return attributes.IsVersioned
		}
	}
	return c.getSystemState().BucketFindings.IsVersioned
}

// publishFindings stores in the system state what status and the alerts must show until the next cycle.
func (c *collector) publishFindings(found *findings) error {
	report := &found.report
	current, previous := system.BucketFindings{
		LostObjectCount: report.LostObjects, FirstLostObject: report.FirstLostObject, IsVersioned: report.IsVersioned,
	}, c.getSystemState().BucketFindings
	if c.ActiveVersion.Supports(version.Cluster6) {
		current.LostObjects = found.lostObjects
	}
	// The ranges that did not answer may still reference the lost objects of the previous cycle.
	if report.UnavailableSpans > 0 && previous.LostObjectCount > current.LostObjectCount {
		current.LostObjectCount, current.FirstLostObject = previous.LostObjectCount, previous.FirstLostObject
		current.LostObjects = previous.LostObjects
	}
	if reflect.DeepEqual(current, previous) {
		return nil
	}
	command := &rangestate.Command{System: &system.Command{SetBucketFindings: &current}}
	_, err := c.CommitCommand(keyspace.SystemRangeID, command)
	return err
}
