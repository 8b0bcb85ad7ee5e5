package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// ErrUnobservableNodes is wrapped by the error of a recovery that needs Client.AreLostNodesStopped.
var ErrUnobservableNodes = errors.New("the upgrade is not finalized, and nodes of release 0.3 can acknowledge writes without a trace in the bucket")

// checkLostNodesObservable fails if a lost node or the system leader may run release 0.3. The last known releases
// prove nothing, since any node can be rolled back until the upgrade is finalized.
func (c Client) checkLostNodesObservable(s *survey) error {
	members := slices.DeleteFunc(slices.Clone(s.lost), s.state.IsLost)
	if len(members) == 0 || c.AreLostNodesStopped || s.state.GetClusterVersion() >= version.Cluster {
		return nil
	}
	return fmt.Errorf("%w. Make sure that nodes %v are stopped and cannot start again, and then add --confirm-nodes-stopped",
		ErrUnobservableNodes, members)
}

// isUnknownMethod reports whether err is from a node whose release lacks the called method.
func isUnknownMethod(err error) bool {
	return fencing.IsUnknownMethodDenial(err) || kv.GetStatus(err) == kv.StatusInvalid && strings.Contains(err.Error(), "unknown method")
}

// callFindMissingObjects fails with an unknown method only if all nodes that answer run release 0.3.
func (c Client) callFindMissingObjects(request objectsRequest) ([]recoverypoint.MissingObject, error) {
	missing, callErr := router.CallNode(c.Router, findMissingObjects, c.nodeID, request, c.Deadline)
	if !isUnknownMethod(callErr) {
		return missing, callErr
	}
	state, err := c.findAnyState()
	if err != nil {
		return nil, err
	}
	s := &survey{state: state, isAsked: map[callTarget]bool{}, hasAnswered: map[keyspace.NodeID]bool{}}
	if err := c.askNodes(s, nil); err != nil || len(s.upgradedNodes) == 0 {
		return nil, cmp.Or(err, callErr)
	}
	return router.CallNode(c.Router, findMissingObjects, s.upgradedNodes[0], request, c.Deadline)
}

// checkChoiceSupport fails if the rebuild of part on targetID needs a choice that a node of release 0.3 would ignore.
// Such a source keeps its uncertain keys, and such a target forwards no choice to the source.
func (s *survey) checkChoiceSupport(part piece, targetID keyspace.NodeID, found inspection, choices Choices) error {
	isUpgraded := func(id keyspace.NodeID) bool { return slices.Contains(s.upgradedNodes, id) }
	var neededIDs []keyspace.NodeID
	switch isUncertain := len(found.Uncertain) > 0; {
	case isUncertain && choices.UncertainKeys == DropUncertainKeys, found.lacksManifest && choices.AcceptsMissingObjects:
		neededIDs = append([]keyspace.NodeID{targetID, cmp.Or(part.NodeID, targetID)}, part.SpareNodeIDs...)
	case isUncertain && choices.UncertainKeys == KeepUncertainKeys && isUpgraded(part.NodeID):
		neededIDs = []keyspace.NodeID{targetID}
	}
	slices.Sort(neededIDs)
	if outdatedIDs := slices.DeleteFunc(slices.Compact(neededIDs), isUpgraded); len(outdatedIDs) > 0 {
		return fmt.Errorf("span %s needs --uncertain-keys or --accept-missing-objects on nodes %v, whose release 0.3 ignores "+
			"them; restart those nodes with release %s, and run the command again", part.Entry.Span, outdatedIDs, version.Release)
	}
	return nil
}
