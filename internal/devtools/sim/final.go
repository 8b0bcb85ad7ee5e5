package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/overflow"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// progressTimeout bounds each step that must succeed in a cluster without faults.
const progressTimeout = 2 * time.Minute

// unknownCount is the version1Count of an attempt that did not read all manifests.
const unknownCount = math.MaxInt

// runFinalChecks requires the cluster to recover by itself, and to give the same answers from hot tables, from the bucket and after a power loss.
func (c *client) runFinalChecks() error {
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"recovery", func() error { return c.waitUntil(c.checkRecovery) }},
		{"key groups", c.checkGroups},
		{"readiness", func() error { return c.waitUntil(c.checkReadiness) }},
		{"read-back", c.readAllKeys},
		{"counter", c.checkCounter},
		{"feeds", c.checkFeeds},
		{"replica comparison", c.compareReplicas},
		{"writes", func() error { return c.waitUntil(func() error { return c.probeKeys(c.workload.keys) }) }},
		{"pin check", func() error { return c.waitUntil(c.checkPinHasCause) }},
		{"power loss of all machines", c.cyclePower},
		{"verification", func() error { return c.waitUntil(c.verifyCluster) }},
		{"timed jobs", c.checkTimedJobs},
		{"tiering", c.tierAllKeys},
		{"collection", func() error { return c.waitForCollection(c.collectGarbage) }},
		{"cold read-back", c.readAllKeys},
		{"cold key groups", c.checkGroups},
		{"named snapshots", c.readAllSnapshots},
		{"cold feeds", c.checkColdFeeds},
		{"recoveries", c.checkRecoveries},
		// A recovery of the cluster replaces the auditor.
		{"expiry", func() error { return c.auditor.endRetention() }},
		{"named snapshots after the recoveries", func() error { return c.auditor.readAllSnapshots() }},
	} {
		c.logger.Debug("final check", "step", step.name)
		if err := step.run(); err != nil {
			return fmt.Errorf("%s after the faults ended: %w", step.name, err)
		}
	}
	for _, m := range c.machines {
		m.collectCounters()
	}
	return nil
}

func (c *client) waitUntil(check func() error) error {
	return c.waitUntilDeadline(c.getDeadline(progressTimeout), check)
}

func (c *client) waitUntilDeadline(deadline time.Time, check func() error) error {
	for ; ; c.process.Sleep(5 * pollInterval) {
		if err := check(); err == nil || c.process.Now().After(deadline) {
			return err
		}
	}
}

// listRoutes reads every range's descriptor linearizably, the system range's first.
func (c *client) listRoutes() (routes []kv.Route, err error) {
	for key := keyspace.SystemKey; len(routes) == 0 || key != ""; key = routes[len(routes)-1].Descriptor.Span.End {
		route, err := router.CallRange(c.router, nodeapi.DescribeRange, key, kv.Empty{}, c.getDeadline(2*time.Second))
		if err != nil {
			return nil, fmt.Errorf("describe the range at %q: %w", key, err)
		}
		routes = append(routes, route)
	}
	return routes, nil
}

func (c *cluster) findMachine(nodeID keyspace.NodeID) *machine {
	if index := slices.IndexFunc(c.machines, func(m *machine) bool { return m.getNodeID() == nodeID }); index >= 0 {
		return c.machines[index]
	}
	return nil
}

// checkRedundancy fails unless every range has enough voters, all on running nodes.
func (c *client) checkRedundancy() error {
	routes, err := c.listRoutes()
	for _, route := range routes {
		if err := c.checkMembers(&route.Descriptor); err != nil {
			return err
		}
	}
	return err
}

func (c *cluster) checkMembers(descriptor *keyspace.Descriptor) error {
	voterCount := 0
	for _, member := range descriptor.Replicas {
		if c.findMachine(member.NodeID) == nil {
			return fmt.Errorf("range %d has a replica on node %d, which is not running", descriptor.ID, member.NodeID)
		}
		if member.Role == keyspace.RoleVoter || member.Role == keyspace.RoleOutgoing {
			voterCount++
		}
	}
	if voterCount < c.scenario.Settings.Replicas {
		return fmt.Errorf("range %d has only the members %v", descriptor.ID, descriptor.Replicas)
	}
	return nil
}

func (c *client) checkRecovery() error {
	if err := c.endDrains(); err != nil {
		return err
	}
	return c.checkConvergence()
}

// endDrains undoes the drains that their faults could not. A draining node takes no replica, so repair may be waiting for it.
func (c *client) endDrains() error {
	deadline := c.getDeadline(2 * time.Second)
	state, err := admin.GetSystemState(c.router, deadline)
	if err != nil {
		return err
	}
	for _, member := range state.Nodes {
		if member.State == system.NodeDraining {
			err = errors.Join(err, admin.UndrainNodes(c.router, []keyspace.NodeID{member.ID}, deadline))
		}
	}
	return err
}

// checkConvergence fails unless every node runs, every member has its replica, no change is in progress and no other replica is left.
func (c *client) checkConvergence() error {
	routes, err := c.listRoutes()
	if err != nil {
		return err
	}
	for _, route := range routes {
		if err := c.checkMembers(&route.Descriptor); err != nil {
			return err
		}
	}
	for _, m := range c.machines {
		if m.getNodeID() == 0 {
			return fmt.Errorf("the node on %s is not in the cluster", m.address)
		}
		var expected, actual []string
		for _, route := range routes {
			if _, isMember := route.Descriptor.FindReplicaOnNode(m.getNodeID()); isMember {
				expected = append(expected, fmt.Sprint(route.Descriptor))
			}
		}
		for _, status := range m.listReplicas() {
			if isChanging(status.State) {
				return fmt.Errorf("range %d on %s is still changing its bounds or members", status.State.Descriptor.ID, m.address)
			}
			actual = append(actual, fmt.Sprint(status.State.Descriptor))
		}
		slices.Sort(expected)
		slices.Sort(actual)
		if !slices.Equal(expected, actual) {
			return fmt.Errorf("%s has the replicas %v, expected %v", m.address, actual, expected)
		}
	}
	return nil
}

// readAllKeys adds a get of every key and a scan to the history.
func (c *client) readAllKeys() error {
	keys := c.workload.keys
	err := sched.RunParallel(c.process, len(keys), 32, func(index int) error {
		_, err := c.readKey(keys[index], progressTimeout)
		return err
	})
	if err != nil {
		return err
	}
	return c.scanSpan(router.ScanOptions{Span: keyspace.UserSpan, IsReverse: drawBool(c.random)}, progressTimeout)
}

// compareReplicas compares each replica's local data with the read-back, which only leaders served.
func (c *client) compareReplicas() error {
	return c.waitUntil(func() error {
		for _, m := range c.machines {
			for _, status := range m.listReplicas() {
				if err := c.compareReplica(m, status.State.Descriptor.ID); err != nil {
					// A write with an unknown outcome may have taken effect since the read-back.
					return errors.Join(fmt.Errorf("range %d on %s: %w", status.State.Descriptor.ID, m.address, err), c.readAllKeys())
				}
			}
		}
		return nil
	})
}

func (c *client) compareReplica(m *machine, rangeID keyspace.RangeID) error {
	host := m.getHost()
	if host == nil {
		return errors.New("the node stopped")
	}
	view, isFound := host.AcquireView(rangeID)
	if !isFound {
		return nil
	}
	defer view.Release()
	span := view.State.Descriptor.Span
	iterator := view.NewHotIterator(span, table.Forward)
	for iterator.Next() {
		key, value, _ := iterator.GetEntry()
		if expected := c.workload.lastSeen[string(key)]; string(value) != c.workload.values[expected] && !isGroupKey(key) {
			return fmt.Errorf("key %q has the local value %.12q, expected value %d", key, value, expected)
		}
	}
	if err := iterator.GetError(); !c.hasFlippedBits || !errors.Is(err, codec.ErrCorrupt) {
		return err
	}
	return nil
}

// probeWrites is probeKeys for the time during which clients increment the counter, so it leaves that key out.
func (c *client) probeWrites() error {
	return c.probeKeys(slices.DeleteFunc(slices.Clone(c.workload.keys), func(key string) bool { return key == counterKey }))
}

// probeKeys puts one of the sorted keys in each range that holds any.
func (c *client) probeKeys(keys []string) error {
	const timeout = 30 * time.Second
	for remaining := keys; len(remaining) > 0; {
		key := remaining[0]
		if response := c.writeKey(key, history.Operation{Value: c.workload.addValue(c.random, c.scenario.MaxValueSize)}, timeout); response.Status != kv.StatusOK {
			return fmt.Errorf("put of key %q: %w", key, response.GetError())
		}
		route := c.router.GetDirectory().Find([]byte(key))
		for remaining = remaining[1:]; route != nil && len(remaining) > 0 && route.Descriptor.Span.Contains([]byte(remaining[0])); {
			remaining = remaining[1:]
		}
	}
	return nil
}

// checkPinHasCause must precede cyclePower, which pins the objects in every run.
func (c *client) checkPinHasCause() error {
	if c.hasChangedAddress || slices.ContainsFunc(c.machines, func(m *machine) bool { return m.hasLostPower }) {
		return nil
	}
	for _, m := range c.machines {
		// A pin is the last step of a takeover.
		if host := m.getHost(); host == nil || !m.node.IsOwner() {
			return fmt.Errorf("the node on %s has not seen the end of a takeover", m.address)
		} else if epoch := host.GetSystemState().PinnedEpoch; epoch != 0 {
			return fmt.Errorf("PinnedEpoch is %d on %s, expected 0 without a power loss or an address change", epoch, m.address)
		}
	}
	return nil
}

func (c *client) cyclePower() error {
	for _, m := range c.machines {
		m.holdNode(true)()
	}
	return c.waitUntil(c.checkConvergence)
}

// verifyCluster is repeated because a verification is what finds, and starts the repair of, a hot table with a flipped bit.
func (c *client) verifyCluster() error {
	report, err := verify.CheckSpan(c.router, keyspace.UserSpan, c.getDeadline(progressTimeout))
	c.checkProblems(report.Problems)
	if err == nil && len(report.Problems) > 0 {
		err = fmt.Errorf("problems: %v", report.Problems)
	}
	return err
}

func (c *client) tierAllKeys() error {
	_, err := tiering.TierSpan(c.router, keyspace.UserSpan, true, c.getDeadline(progressTimeout))
	if err == nil && drawBool(c.random) {
		_, err = tiering.CompactSpan(c.router, keyspace.UserSpan, c.getDeadline(progressTimeout))
	}
	return err
}

// waitForCollection repeats collect until it succeeds. Compaction upgrades one version 1 table of a range per poll, and each
// upgrade leaves new garbage. So progressTimeout restarts whenever version1Count falls below all of its earlier values.
func (c *client) waitForCollection(collect func() (version1Count int, _ error)) error {
	deadline, minCount := c.getDeadline(progressTimeout), unknownCount
	for ; ; c.process.Sleep(5 * pollInterval) {
		count, err := collect()
		if count < minCount && minCount != unknownCount {
			deadline = c.getDeadline(progressTimeout)
		}
		if minCount = min(minCount, count); err == nil || c.process.Now().After(deadline) {
			return err
		}
	}
}

// collectGarbage fails unless the bucket then holds exactly the referenced objects. A concurrent compaction or a late put calls for another attempt.
// version1Count is the number of the ranges' references to tables of format version 1, or unknownCount.
func (c *client) collectGarbage() (version1Count int, _ error) {
	if report, err := gc.RunCollection(c.router, 0, c.getDeadline(progressTimeout)); err != nil {
		return unknownCount, err
	} else if report.PinnedObjects > 0 {
		// cyclePower has rebooted all voters of the system range. The next attempt deletes the objects.
		if err := gc.UnpinObjects(c.router, c.getDeadline(progressTimeout)); err != nil {
			return unknownCount, err
		}
	}
	var stored []string
	referenced, err := c.listSnapshotObjects()
	if err != nil {
		return unknownCount, err
	}
	err = gc.VisitManifests(c.router, c.getDeadline(progressTimeout), func(visited gc.RangeManifest) {
		for reference := range visited.Manifest.ListReferences() {
			referenced = append(referenced, reference.Table.Object.GetName(c.clusterID))
			if reference.Table.Info.IsVersion1() {
				version1Count++
			}
		}
	})
	if err != nil {
		return unknownCount, err
	}
	slices.Sort(referenced)
	for _, object := range slices.Concat(c.bucket.ListObjects(manifest.GetObjectPrefix(c.clusterID)), c.bucket.ListObjects(overflow.GetPrefix(c.clusterID))) {
		stored = append(stored, object.Name)
	}
	if referenced = slices.Compact(referenced); !slices.Equal(referenced, stored) {
		err = fmt.Errorf("the bucket holds the objects %v, expected %v", stored, referenced)
	}
	return version1Count, err
}
