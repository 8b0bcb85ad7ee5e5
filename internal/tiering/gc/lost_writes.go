package gc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// nodeStatusTimeout delays each cycle that would drop a point or an object while a node is down.
	nodeStatusTimeout = 2 * time.Second
	// maxKeptPointCount bounds the size of the system state, as the maximum of the setting recovery_points does.
	maxKeptPointCount = 1000
	// clearedMarkerSize is longer than a marker that is set, so that a truncated put counts as set. No marker is deleted,
	// since a failed DELETE could land after the next put.
	clearedMarkerSize = 16
)

// computeKeptPointCount returns system.AddRecoveryPoint.KeptCount, which drops no point while a node reports writes_lost.
// The points may be the last references to lost writes that no export has (I15).
func (c *collector) computeKeptPointCount(state *system.State) int {
	pointCount, configuredCount := len(state.Recovery.Points), state.Settings.GetRecoveryPoints()
	if pointCount < configuredCount {
		return 0
	}
	reportingIDs, silentIDs := c.pollNodes(state, func(load nodeapi.NodeLoad) bool { return load.HasServedAfterRollback })
	isKept, err := len(reportingIDs) > 0, c.markLostWrites(reportingIDs)
	if !isKept && pointCount > configuredCount {
		isKept, err = c.checkLostWriteMarkers(silentIDs)
	}
	if err != nil {
		c.Logger.Warn("dropping no recovery point, since a node may report lost writes", "error", err)
	}
	if isKept || err != nil {
		return min(pointCount+1, maxKeptPointCount)
	}
	return 0
}

func (c *collector) getMarkerPrefix() string {
	return "nodes/" + c.ClusterID.String() + "/lost-writes-"
}

// setMarker replaces a marker unless it has the given state. Its random content gives each put another version, so that
// a late put fails its condition.
func (c *collector) setMarker(name string, isSet bool) error {
	attributes, wasSet, err := c.readMarker(name)
	if err != nil || wasSet == isSet {
		return err
	}
	data := binary.LittleEndian.AppendUint64(nil, c.Scheduler.Random().Uint64())
	if !isSet {
		data = append(data, make([]byte, clearedMarkerSize-len(data))...)
	}
	return c.Objects.PutIfVersion(objstore.PriorityCollection, name, data, attributes.Version, c.getDeadline())
}

func (c *collector) readMarker(name string) (_ objstore.Attributes, isSet bool, _ error) {
	attributes, err := c.Objects.GetAttributes(objstore.PriorityCollection, name, c.getDeadline())
	if errors.Is(err, objstore.ErrNotFound) {
		return objstore.Attributes{Version: objstore.VersionAbsent}, false, nil
	}
	return attributes, attributes.Size != clearedMarkerSize, err
}

// markLostWrites records in the bucket for which nodes additional points are kept, since those may be down in a later cycle.
func (c *collector) markLostWrites(nodeIDs []keyspace.NodeID) (err error) {
	for _, nodeID := range nodeIDs {
		err = errors.Join(err, c.setMarker(fmt.Sprint(c.getMarkerPrefix(), nodeID), true))
	}
	return err
}

// checkLostWriteMarkers reports whether one of silentIDs has a marker that is set. Otherwise it clears all markers.
func (c *collector) checkLostWriteMarkers(silentIDs []keyspace.NodeID) (isMarked bool, _ error) {
	for _, nodeID := range silentIDs {
		// A listing may be short.
		if _, isSet, err := c.readMarker(fmt.Sprint(c.getMarkerPrefix(), nodeID)); isSet || err != nil {
			return true, err
		}
	}
	var names []string
	err := c.Objects.VisitObjects(objstore.PriorityCollection, c.getMarkerPrefix(), c.getDeadline, func(object objstore.ObjectInfo) {
		names = append(names, object.Name)
	})
	for _, name := range names {
		err = errors.Join(err, c.setMarker(name, false))
	}
	if err != nil {
		c.Logger.Warn("cannot clear the markers of lost writes", "error", err)
	}
	return false, nil
}

// keepObjectsOfExports precedes selectGarbage. The objects of lost uploads may be the last copies of their writes (I15).
func (c *collector) keepObjectsOfExports(state *system.State, found *findings) {
	if len(found.unreferenced) == 0 {
		return
	}
	if pendingIDs, _ := c.pollNodes(state, func(load nodeapi.NodeLoad) bool { return load.HasPendingExport }); len(pendingIDs) > 0 {
		c.Logger.Warn("keeping all data objects until an export of lost writes is complete", "nodes", pendingIDs)
		for _, object := range found.unreferenced {
			found.report.RetainedObjects++
			found.report.RetainedBytes += object.size
		}
		found.unreferenced = nil
	}
}

// pollNodes returns the members for whose load isSelected holds, and those that do not answer.
func (c *collector) pollNodes(state *system.State, isSelected func(nodeapi.NodeLoad) bool) (selectedIDs, silentIDs []keyspace.NodeID) {
	nodes := slices.DeleteFunc(slices.Clone(state.Nodes), func(node system.Node) bool { return node.State == system.NodeDecommissioned })
	statuses, errs := make([]nodeapi.NodeStatus, len(nodes)), make([]error, len(nodes))
	deadline := c.Scheduler.Now().Add(nodeStatusTimeout)
	_ = sched.RunParallel(c.Scheduler, len(nodes), len(nodes), func(index int) error {
		statuses[index], errs[index] = router.CallNode(c.Router, nodeapi.GetNodeStatus, nodes[index].ID, kv.Empty{}, deadline)
		return nil
	})
	for index, node := range nodes {
		if errs[index] != nil {
			silentIDs = append(silentIDs, node.ID)
		} else if isSelected(statuses[index].Load) {
			selectedIDs = append(selectedIDs, node.ID)
		}
	}
	return selectedIDs, silentIDs
}
