package sim

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/server/retirement"
)

// witnessTime lets the peers of a node durably record its position while there is no other fault.
const witnessTime = time.Second

// confirmIntactDisk is an operator who runs `node confirm-disk` after a reboot, and is never wrong.
func (m *machine) confirmIntactDisk() {
	c, host := m.cluster, m.getHost()
	isDamaged := m == c.damagedMachine && m.getNodeID() <= c.damagedNodeID && m.getNodeID() != c.unmountedNodeID
	if host == nil || !host.GetNodeLoad().IsUnconfirmed || !m.hasLostPower || isDamaged {
		return
	}
	c.logger.Info("operator confirms a disk", "machine", m.address)
	// A router's retry could reach a later process, whose disk may have been replaced.
	request := kv.Request{
		Kind: kv.KindNodeMethod, Method: nodeapi.ConfirmDisk.Name, Value: codec.Marshal(nodeapi.ConfirmDiskRequest{}),
	}
	m.node.Submit([]*kv.Call{{Request: request, Completer: kv.CompleterFunc(func(*kv.Call) {})}})
}

// confirmDisksAfterDamage helps only where no other voter can confirm a disk: because one will never return,
// or because a new cluster has no other yet. All other clusters must recover unaided.
func (c *cluster) confirmDisksAfterDamage() {
	lacksWitness := func(descriptor keyspace.Descriptor) bool {
		members := descriptor.Replicas
		return len(members) == 1 ||
			slices.ContainsFunc(members, func(member keyspace.Replica) bool { return c.isNodeLost(member.NodeID) })
	}
	for ; ; c.process.Sleep(5 * time.Second) {
		for _, m := range c.machines {
			if slices.ContainsFunc(m.listMemberships(), lacksWitness) {
				m.confirmIntactDisk()
			}
		}
	}
}

// listMemberships returns the ranges of the node's replicas, and those from which it has not received data yet.
func (m *machine) listMemberships() (descriptors []keyspace.Descriptor) {
	for _, status := range m.listReplicas() {
		descriptors = append(descriptors, status.State.Descriptor)
	}
	for _, route := range m.cluster.newestRoutes.List(keyspace.Span{}) {
		if _, isMember := route.Descriptor.FindReplicaOnNode(m.getNodeID()); isMember {
			descriptors = append(descriptors, route.Descriptor)
		}
	}
	return descriptors
}

// isNodeLost reports whether the disk of a node may be gone: it is the damaged one, or no machine has that node.
// A node that is merely down is not lost.
func (c *cluster) isNodeLost(nodeID keyspace.NodeID) bool {
	isPresent := slices.ContainsFunc(c.machines, func(m *machine) bool { return cmp.Or(m.getNodeID(), m.stoppedNodeID) == nodeID })
	return c.damagedMachine != nil && (!isPresent || nodeID == c.damagedNodeID && nodeID != c.unmountedNodeID)
}

// holdMachines kills the processes or cuts the power of machines at one instant.
func (c *cluster) holdMachines(machines []*machine) (release func()) {
	var releases []func()
	for _, m := range machines {
		releases = append(releases, m.holdNode(drawBool(c.random)))
	}
	return func() {
		for _, releaseMachine := range releases {
			releaseMachine()
		}
	}
}

func (c *cluster) shuffleOtherMachines(excluded *machine) []*machine {
	others := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m == excluded })
	c.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

// rollBackDiskWithoutWitnesses copies a disk while a minority is down, and stops all nodes after further writes.
// The copy and that minority then start, and would be a majority without those writes (I13).
func (c *cluster) rollBackDiskWithoutWitnesses() {
	var releaseWitnesses func()
	var m *machine
	c.runExclusively(func() {
		m = c.drawMachine()
		if !c.claimDamage(m) {
			return
		}
		others, laggingCount := c.shuffleOtherMachines(m), c.scenario.Settings.Replicas/2
		defer c.holdMachines(others[:laggingCount])()
		c.process.Sleep(witnessTime)
		backup, syncCount := m.disk.Clone(), m.countWALSyncs()
		backup.Crash()
		c.process.Sleep(drawDuration(c.random, 200*time.Millisecond, 2*time.Second))
		// The copy may hold the group that was being synced.
		if m.countWALSyncs() <= syncCount+1 {
			return
		}
		c.process.Sleep(witnessTime)
		releaseWitnesses = c.holdMachines(others[laggingCount:])
		defer c.holdMachines([]*machine{m})()
		m.attachDisk(backup)
		c.logger.Info("fault: rolled-back disk without witnesses", "machine", m.address)
	})
	if releaseWitnesses != nil {
		c.process.Sleep(drawDuration(c.random, 2*time.Second, 10*time.Second))
		m.requireUnconfirmedDisk()
		releaseWitnesses()
	}
}

// requireUnconfirmedDisk takes a machine whose disk is rolled back, and whose witnesses have been down since. Leases and
// floors usually keep such a node from serving too, so no client would notice a wrong confirmation (I13).
func (m *machine) requireUnconfirmedDisk() {
	c, host := m.cluster, m.getHost()
	if host == nil || m.getNodeID() != c.damagedNodeID {
		return
	}
	// The peers that run are too few to confirm the disk for such a range.
	hasAllVoters := func(status nodeapi.ReplicaStatus) bool {
		descriptor := &status.State.Descriptor
		return descriptor.HasOnlyVoters() && len(descriptor.Replicas) == c.scenario.Settings.Replicas
	}
	if !slices.ContainsFunc(m.listReplicas(), hasAllVoters) {
		return
	}
	c.coverage["check: a rolled-back disk is unconfirmed"]++
	if host.(interface{ GetPeers() *peer.Manager }).GetPeers().IsConfirmed(nil) {
		c.failRun("%s has confirmed a rolled-back disk while its witnesses were down (I13)", m.address)
	}
}

func (m *machine) countWALSyncs() float64 {
	if m.node != nil {
		families, _ := m.node.GetMetrics().Gather()
		for _, family := range families {
			if family.GetName() == "tierkv_wal_syncs_total" {
				return family.GetMetric()[0].GetCounter().GetValue()
			}
		}
	}
	return 0
}

// damageDiskWithoutMajority takes a node's checkpoints while all others are down. Its files may be the last copy,
// so it must leave them where they are, even if an operator runs init (I15).
func (c *cluster) damageDiskWithoutMajority() {
	m := c.drawMachine()
	if !c.claimDamage(m) {
		return
	}
	defer c.holdMachines(c.shuffleOtherMachines(m))()
	release, damaged := m.holdNode(true), m.disk.Clone()
	if err := errors.Join(damaged.RemoveAll("checkpoints"), damaged.RemoveAll("checkpoints-links"), damaged.SyncDirectory(".")); err != nil {
		c.failRun("%w", err)
	}
	m.attachDisk(damaged)
	release()
	c.waitDuringFaultFor(2*time.Second, "damaged disk without a majority", "machine", m.address)
	_, err := admin.Initialize(c.auditor.router, m.address, c.scenario.Settings, c.auditor.getDeadline(time.Second))
	if c.process.Sleep(drawDuration(c.random, time.Second, 10*time.Second)); err == nil || !m.hasDirectory("wal") {
		c.failRun("%s gave up its files while no other node ran; init returned error %v (I15)", m.address, err)
	}
}

// unmountDisk starts a node on an empty directory, and later on its intact disk again.
func (c *cluster) unmountDisk() {
	m := c.drawMachine()
	if !c.claimDamage(m) {
		return
	}
	c.unmountedNodeID, c.isDiskUnmounted = c.damagedNodeID, true
	restartOnDisk := func(disk *vfs.Memory) {
		defer m.holdNode(drawBool(c.random))()
		m.attachDisk(disk)
	}
	original := m.disk
	restartOnDisk(vfs.NewMemory(c.process))
	c.waitDuringFault("unmounted disk", "machine", m.address)
	restartOnDisk(original)
	c.isDiskUnmounted = false
}

// auditedDisk is a node's file system, which checks each removal before it takes effect.
type auditedDisk struct {
	*vfs.Memory
	machine *machine
}

func (d auditedDisk) Remove(name string) error {
	d.checkRemoval(name)
	return d.Memory.Remove(name)
}

func (d auditedDisk) RemoveAll(name string) error {
	d.checkRemoval(name)
	return d.Memory.RemoveAll(name)
}

// checkRemoval checks that retired files are deleted only once no range counts on their node as a voter (I15).
func (d auditedDisk) checkRemoval(name string) {
	c := d.machine.cluster
	if getTopDirectory(name) != "retired" {
		return
	}
	archives, err := retirement.ListArchives(d.Clone())
	if err != nil {
		c.failRun("list the archives on %s: %w", d.machine.address, err)
	}
	for _, m := range c.machines {
		m.recordRoutes()
	}
	for _, archive := range archives {
		if !strings.HasPrefix(name+"/", archive.Directory+"/") && name != "retired" {
			continue
		}
		c.coverage["state: removal of retired files"]++
		for _, route := range c.newestRoutes.List(keyspace.Span{}) {
			if member, isMember := route.Descriptor.FindReplicaOnNode(archive.Owner.NodeID); isMember && member.Role == keyspace.RoleVoter {
				c.failRun("%s deleted %s of node %d, a voter of %v (I15)", d.machine.address, name, archive.Owner.NodeID, route.Descriptor)
			}
		}
	}
}

// recordRoutes adds the descriptors that the node has applied since the last poll.
func (m *machine) recordRoutes() {
	for _, status := range m.listReplicas() {
		m.cluster.newestRoutes.Update(kv.Route{Descriptor: status.State.Descriptor})
	}
}

func (m *machine) hasDirectory(name string) bool {
	_, hasFiles := m.measureDirectories()[name]
	return hasFiles
}
