package control

import (
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/directory"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// routeFanOut is the number of nodes that copy the directory from one node. It gives 1,110 nodes a tree of three levels.
	routeFanOut      = 10
	maxRoutePageSize = 8192
	// recentRoutesAge is how stale a node's directory may be for a new source to send it only recent changes.
	recentRoutesAge = 30 * time.Second
	// A process's first copies do not wait for its reports. After a restart of all nodes, no directory is complete, and
	// each level of the tree would add a report interval to the wait of a client without routes.
	earlyCopyCount, earlyCopyInterval = 25, 600 * time.Millisecond
)

// routeReplicator copies directory changes from the source that the coordinator names, and serves them to other nodes.
// The sources form a tree, because sending every change to every node would cost the system leader nodes times ranges.
type routeReplicator struct {
	*service
	// streamID tells this process's directory versions from those of any other.
	streamID uint64
	wakeup   sched.Signal
	// These belong to runLoop. batchCurrentAt is when the source was current as of the first page of the batch in progress.
	cursor         routeCursor
	batchCurrentAt time.Time

	mutex  sync.Mutex
	source keyspace.NodeID
	// currentAt is the last time at which the coordinator's directory had no route that this node now lacks.
	currentAt time.Time
	// versionSamples holds two versions of the local directory, taken at least 2*recentRoutesAge apart, older first.
	// Every node that was current within recentRoutesAge has the routes up to the older one.
	versionSamples [2]directory.Version
	sampledAt      time.Time
}

func newRouteReplicator(s *service) *routeReplicator {
	return &routeReplicator{service: s, streamID: s.Scheduler.Random().Uint64(), wakeup: s.Scheduler.NewSignal()}
}

// selectRouteSources arranges nodeIDs in a tree below root, and returns each node's parent.
func selectRouteSources(root keyspace.NodeID, nodeIDs []keyspace.NodeID) map[keyspace.NodeID]keyspace.NodeID {
	sources := make(map[keyspace.NodeID]keyspace.NodeID, len(nodeIDs))
	for i, id := range nodeIDs {
		if sources[id] = root; i >= routeFanOut && id != root {
			sources[id] = nodeIDs[i/routeFanOut-1]
		}
	}
	return sources
}

// startCopy requests the changes that source has.
func (r *routeReplicator) startCopy(source keyspace.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.source = source
	r.wakeup.Notify()
}

func (r *routeReplicator) runLoop() {
	r.wakeup.Wait(time.Time{})
	for copyCount := 0; ; copyCount++ {
		if err := r.copyPage(); err != nil {
			r.Logger.Debug("cannot copy routes", "error", err)
		}
		var deadline time.Time
		if copyCount < earlyCopyCount {
			deadline = r.Scheduler.Now().Add(earlyCopyInterval)
		}
		r.wakeup.Wait(deadline)
	}
}

func (r *routeReplicator) copyPage() error {
	now := r.Scheduler.Now()
	r.mutex.Lock()
	source, age := r.source, now.Sub(r.currentAt)
	r.mutex.Unlock()
	if source == r.NodeID {
		r.recordCurrent(now)
		return nil
	}
	request := routesRequest{Cursor: r.cursor, HasRecentRoutes: age < recentRoutesAge, SystemVersion: r.Host.GetSystemState().Version}
	response, err := router.CallNode(r.Router, listRouteChanges, source, request, now.Add(reportTimeout))
	if err != nil {
		return err
	}
	if response.State != nil {
		r.Host.SetSystemState(response.State)
	}
	r.Directory.UpdateAll(response.Routes)
	r.advanceCursor(&response, now)
	return nil
}

// advanceCursor follows a response to a request of requestTime. What the source learns between two pages may lie in an earlier one, so only the first page's age counts.
func (r *routeReplicator) advanceCursor(response *routesResponse, requestTime time.Time) {
	if r.cursor.ResumeKey == "" || r.cursor.StreamID != response.Cursor.StreamID {
		r.batchCurrentAt = requestTime.Add(-min(response.Age, recentRoutesAge))
	}
	if r.cursor = response.Cursor; r.cursor.ResumeKey != "" {
		r.wakeup.Notify()
	} else if requestTime.Sub(r.batchCurrentAt) < recentRoutesAge {
		r.recordCurrent(r.batchCurrentAt)
	}
}

func (r *routeReplicator) recordCurrent(currentAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.currentAt = currentAt
	if currentAt.Sub(r.sampledAt) >= 2*recentRoutesAge {
		r.versionSamples, r.sampledAt = [2]directory.Version{r.versionSamples[1], r.Directory.GetVersion()}, currentAt
	}
}

// serveChanges adds the system state to the result of listChanges.
func (r *routeReplicator) serveChanges(request routesRequest) (routesResponse, error) {
	response, err := r.listChanges(request)
	response.State = r.getStateIfNewer(request.SystemVersion)
	return response, err
}

// listChanges returns the next page of the directory changes after the request's cursor.
func (r *routeReplicator) listChanges(request routesRequest) (routesResponse, error) {
	cursor := request.Cursor
	r.mutex.Lock()
	age := r.Scheduler.Now().Sub(r.currentAt)
	if cursor.StreamID != r.streamID {
		if cursor = (routeCursor{StreamID: r.streamID}); request.HasRecentRoutes {
			cursor.Version = r.versionSamples[0]
		}
	}
	r.mutex.Unlock()
	routes, version := r.Directory.ListChanges(cursor.Version, cursor.ResumeKey, maxRoutePageSize+1)
	if cursor.ResumeKey == "" {
		cursor.NextVersion = version
	}
	if len(routes) <= maxRoutePageSize {
		return routesResponse{Routes: routes, Cursor: routeCursor{StreamID: r.streamID, Version: cursor.NextVersion}, Age: age}, nil
	}
	cursor.ResumeKey = routes[maxRoutePageSize].Descriptor.Span.Start
	return routesResponse{Routes: routes[:maxRoutePageSize], Cursor: cursor, Age: age}, nil
}
