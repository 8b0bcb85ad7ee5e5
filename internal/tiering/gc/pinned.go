package gc

import (
	"errors"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/deletion"
)

// A moved cluster cannot tell whether it is a copy, whose original still references the objects from before the
// takeover. It keeps them until an operator says that the old directories are no longer needed.

var unpinObjects = kv.NewCommand[fencing.Request[kv.Empty], kv.Empty](
	"gc.unpin_objects", kv.ForClusterAdmin, kv.AuditName, kv.FenceByTicket, kv.MetadataMemory)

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

// selectDeletable removes from names those that the deletion would refuse.
func selectDeletable(state *system.State, names []string) []string {
	rules := deletion.GetRules(state)
	return slices.DeleteFunc(names, func(name string) bool { return rules.CheckObject(name) != nil })
}

// keepPinnedObjects must precede selectGarbage. Until then, garbage holds only overflow objects.
func (f *findings) keepPinnedObjects(state *system.State) {
	rules := deletion.GetRules(state)
	isPinned := func(object objstore.ObjectInfo) bool {
		return errors.Is(rules.CheckObject(object.Name), deletion.ErrPinned)
	}
	objectCount := len(f.garbage) + len(f.unreferenced)
	f.garbage = slices.DeleteFunc(f.garbage, isPinned)
	f.unreferenced = slices.DeleteFunc(f.unreferenced, func(object listedObject) bool { return isPinned(object.getInfo()) })
	f.report.PinnedObjects = objectCount - len(f.garbage) - len(f.unreferenced)
}
