package tiering

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// HasProtectedJob is the node method that reports whether a collection of the given epoch must wait before its walk.
var HasProtectedJob = kv.NewQuery[keyspace.GCEpoch, bool]("tiering.has_protected_job", kv.ForNodes, kv.MetadataMemory)

// fenceGuard keeps frequent collections from fencing every attempt of a job (I8).
// Once two GC epochs have passed during a range's job, its next job is protected: collections wait for it.
type fenceGuard struct {
	mutex           sync.Mutex
	needsProtection map[keyspace.RangeID]bool
	// startEpochs has, for each protected job in progress, a lower bound of its objects' epochs.
	startEpochs []keyspace.GCEpoch
}

// beginJob registers a job. The caller calls endJob once the tasks have their results.
func (g *fenceGuard) beginJob(host nodeapi.Host, tasks []*task) (endJob func()) {
	startEpoch := host.GetSystemState().GCEpoch
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isProtected := slices.ContainsFunc(tasks, func(t *task) bool { return g.needsProtection[t.getRangeID()] })
	if isProtected {
		g.startEpochs = append(g.startEpochs, startEpoch)
	}
	return func() {
		g.recordResults(host, tasks, startEpoch)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if index := slices.Index(g.startEpochs, startEpoch); isProtected {
			g.startEpochs = slices.Delete(g.startEpochs, index, index+1)
		}
	}
}

func (g *fenceGuard) recordResults(host nodeapi.Host, tasks []*task, startEpoch keyspace.GCEpoch) {
	needsProtection := map[keyspace.RangeID]bool{}
	for _, t := range tasks {
		endEpoch := host.GetSystemState().GCEpoch
		if errors.Is(t.err, rangestate.ErrRefused) {
			// The range can learn of an epoch before the node does.
			if replica, isFound := host.GetReplica(t.getRangeID()); isFound {
				endEpoch = replica.State.GCEpoch
			}
		} else if t.err != nil {
			continue
		}
		if startEpoch+1 < endEpoch {
			needsProtection[t.getRangeID()] = true
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, t := range tasks {
		delete(g.needsProtection, t.getRangeID())
	}
	maps.Copy(needsProtection, g.needsProtection)
	g.needsProtection = needsProtection
}

// hasProtectedJob reports whether a walk at epoch could fence the objects of a protected job.
func (g *fenceGuard) hasProtectedJob(epoch keyspace.GCEpoch) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.startEpochs) > 0 && slices.Min(g.startEpochs)+1 < epoch
}
