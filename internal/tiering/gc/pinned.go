package gc

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// A moved cluster cannot tell whether it is a copy, whose original still references the objects from before the
// takeover. It keeps them until an operator says that the old directories are no longer needed.

var unpinObjects = kv.Method[fencing.Request[kv.Empty], kv.Empty]{Name: "gc.unpin_objects"}

// UnpinObjects lets later cycles delete the objects that system.State.PinnedEpoch protects.
func UnpinObjects(r *router.Router, deadline time.Time) error {
	_, err := fencing.CallSystemRange(r, unpinObjects, kv.Empty{}, deadline)
	return err
}

func (c *collector) serveUnpinObjects(_ nodeapi.RangeTarget, request fencing.Request[kv.Empty]) (kv.Empty, error) {
	// The pin precedes the first token, so it would follow an earlier command.
	if err := c.renewOwnership(c.getDeadline()); err != nil {
		return kv.Empty{}, kv.NewError(kv.StatusRetry, "%v", err)
	}
	_, err := fencing.CommitCommand(c.Services, request.Ticket, system.Command{SetObjectsPinned: new(false)})
	return kv.Empty{}, err
}

// keepPinnedObjects must precede selectGarbage. Until then, garbage holds only overflow objects, which have no epoch.
func (f *findings) keepPinnedObjects(state *system.State) {
	if state.PinnedEpoch == 0 {
		return
	}
	pinned, unpinned := f.garbage, []listedObject(nil)
	for _, object := range f.unreferenced {
		if object.id.GCEpoch <= state.PinnedEpoch {
			pinned = append(pinned, object.getInfo())
		} else {
			unpinned = append(unpinned, object)
		}
	}
	f.garbage, f.unreferenced = nil, unpinned
	f.report.PinnedObjects = len(pinned)
}
