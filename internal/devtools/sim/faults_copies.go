package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// The faults in this file start copies of the machines' disks (I14), and send deletions and collections to the copies.
// Those requests are not in the history, so the linearizability check finds any effect on the original.
var copyFaults = []action[*cluster]{
	{"copies of running nodes", (*cluster).copyRunningNodes},
	{"isolated copy of the cluster", (*cluster).copyToIsolatedNetwork},
	{"copy of the cluster and the bucket", (*cluster).copyWithBucket},
	{"takeover during a collection", (*cluster).takeOwnershipDuringCollection},
}

// clusterCopy is a set of nodes on copied disks.
type clusterCopy struct {
	original *cluster
	network  *network
	// ownBucket is nil if the copy uses the original's bucket.
	ownBucket *objstore.Memory
	// takeover, if set, happens in ownBucket.
	takeover      *takeover
	nodes         []*copiedNode
	joinAddresses []string
	uploadedNames []string
}

type copiedNode struct {
	*host
	disk      *vfs.Memory
	stopError error
}

// copyRunningNodes starts copies next to their originals. No other fault runs, since silence proves nothing.
func (c *cluster) copyRunningNodes() {
	c.runExclusively(func() {
		if !c.areAllMembersRunning() {
			return
		}
		copied := c.copyDisks(false, false)
		if drawBool(c.random) {
			copied.joinAddresses = c.listAddresses()
		}
		copied.nodes = copied.drawNodes()
		copied.runNodes("copies of running nodes", 8*time.Second)
		for _, n := range copied.nodes {
			if !errors.Is(n.stopError, ownership.ErrCopy) {
				c.failRun("%s, a copy of a running node, has the stop error %v (I14)", n, n.stopError)
			}
		}
	})
}

// copyToIsolatedNetwork shares only the bucket. No other fault runs, since the original must renew its token.
func (c *cluster) copyToIsolatedNetwork() {
	c.runExclusively(func() {
		if c.areAllMembersRunning() && c.waitForRenewal() {
			c.copyDisks(true, drawBool(c.random)).runNodes("isolated copy of the cluster", 15*time.Second)
		}
	})
}

// copyWithBucket combines with every other fault. The originals may be stopped while the copies start.
func (c *cluster) copyWithBucket() {
	if drawBool(c.random) {
		// A copy starts only if no original answers within 2 s.
		minDelay := drawItem(c.random, time.Second, 2*time.Second, 2*time.Second)
		for _, m := range c.machines {
			c.process.GoAfter(drawDuration(c.random, minDelay, 4*time.Second), m.holdNode(false))
		}
	}
	copied := c.copyDisks(false, false)
	copied.ownBucket, copied.nodes = c.bucket.Clone(), copied.drawNodes()
	copied.runNodes("copy of the cluster and the bucket", 8*time.Second)
}

// areAllMembersRunning also requires undamaged disks, whose copies start as the same nodes.
func (c *cluster) areAllMembersRunning() bool {
	return c.damagedMachine == nil && c.auditor.checkRedundancy() == nil &&
		!slices.ContainsFunc(c.machines, func(m *machine) bool { return m.getNodeID() == 0 })
}

// waitForRenewal fails the run and returns false unless the cluster replaces its ownership token.
func (c *cluster) waitForRenewal() bool {
	getVersion := func() objstore.Version {
		// The object is absent until the first renewal.
		attributes, _ := c.bucket.GetAttributes(ownership.GetObjectName(c.clusterID), time.Time{})
		return attributes.Version
	}
	deadline := c.process.Now().Add(progressTimeout)
	for first := getVersion(); getVersion() == first; c.process.Sleep(5 * pollInterval) {
		if c.process.Now().After(deadline) {
			c.failRun("a cluster without faults does not renew its ownership token (I14)")
			return false
		}
	}
	return true
}

func (c *cluster) copyDisks(isIsolated, keepsAddresses bool) *clusterCopy {
	copied := &clusterCopy{original: c, network: &network{process: c.process, maxLatency: c.scenario.NetworkLatency}}
	copied.network.inspectFrame = func(from, to *host, _, _ []byte) bool {
		if to.network == c.network {
			c.process.Go(func() { c.failRun("the copy %s sent a peer frame to the original %s (I14)", from, to) })
		}
		return false
	}
	if !isIsolated {
		copied.network.hosts = slices.Clone(c.network.hosts)
	}
	for _, m := range c.machines {
		address := m.address
		if !keepsAddresses {
			address = "copy-" + address
		}
		n := &copiedNode{host: copied.network.addHost(address), disk: m.disk.Clone()}
		n.disk.Crash()
		copied.nodes, copied.joinAddresses = append(copied.nodes, n), append(copied.joinAddresses, address)
	}
	return copied
}

// drawNodes returns one node, a majority or all.
func (p *clusterCopy) drawNodes() []*copiedNode {
	random, nodes := p.original.random, slices.Clone(p.nodes)
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:drawItem(random, 1, len(nodes)/2+1, len(nodes))]
}

// runNodes runs the copy and a client of it for duration, and then removes them and their uploads.
func (p *clusterCopy) runNodes(faultName string, duration time.Duration) {
	c := p.original
	var addresses []string
	for _, n := range p.nodes {
		addresses = append(addresses, n.address)
		p.startNode(n)
	}
	process := c.simulation.NewProcess("client of a copy")
	clientHost := p.network.addHost("client of a copy")
	clientHost.process = process
	client := router.New(router.Options{Scheduler: process, Dialer: socket{clientHost, process}, Endpoints: addresses})
	process.Go(func() {
		for ; ; process.Sleep(200 * time.Millisecond) {
			key := []byte(c.workload.drawKey(c.random))
			if client.Execute(kv.Request{Kind: kv.KindDelete, Key: key}, process.Now().Add(time.Second)).Status == kv.StatusOK {
				c.coverage["state: a copy accepted a write"]++
			}
			// A pinned copy would find nothing to delete.
			if p.takeover != nil && gc.UnpinObjects(client, process.Now().Add(time.Second)) != nil {
				continue
			}
			// Only the effects on the original matter.
			_, _ = gc.RunCollection(client, 0, process.Now().Add(time.Second))
		}
	})
	c.waitDuringFaultFor(duration, faultName, "addresses", addresses)
	clientHost.stopProcess()
	for _, n := range p.nodes {
		n.stopNode()
	}
	// The original would collect them only once its GC epoch has passed the copy's.
	for batch := range slices.Chunk(p.uploadedNames, objstore.MaxDeleteCount) {
		if err := c.bucket.Delete(batch, time.Time{}); err != nil {
			c.failRun("delete the uploads of a copy: %w", err)
		}
	}
}

func (p *clusterCopy) startNode(n *copiedNode) {
	c, process := p.original, p.original.simulation.NewProcess(n.address)
	var store objstore.Store = sharedBucketHandle{c.bucket.WithScheduler(process), p}
	if p.ownBucket != nil {
		store = p.ownBucket.WithScheduler(process)
	}
	if p.takeover != nil {
		store = takeoverHandle{store, p.takeover, process}
	}
	network := socket{n.host, process}
	n.process = process
	process.Go(func() {
		started, err := node.Start(node.Config{
			Address: n.address, Join: p.joinAddresses, WorkerCount: c.scenario.WorkerCount, Tuning: c.scenario.Tuning,
		}, node.Environment{
			Scheduler: process, FS: n.disk, Network: network, Dialer: network, ObjectStore: store,
			Logger: c.logger.With("copy", n.address),
		})
		if err == nil {
			n.server = started
			err = started.Wait()
		}
		if n.stopError = err; errors.Is(err, ownership.ErrCopy) {
			c.logger.Info("a copy stopped", "copy", n.address, "error", err)
		}
		c.process.Go(n.stopNode)
	})
}

func (n *copiedNode) stopNode() {
	if n.process != nil {
		n.stopProcess()
	}
}

// sharedBucketHandle is a copy's access to the bucket of a running original, where it may only add tables and labels.
type sharedBucketHandle struct {
	objstore.Store
	copied *clusterCopy
}

// Put implements objstore.Store.
func (h sharedBucketHandle) Put(name string, data []byte, deadline time.Time) error {
	// The first uses up the record of a clean shutdown, and the original's next lease voids the others.
	if strings.Contains(name, "/resume-") || strings.Contains(name, "/claim-") || strings.Contains(name, "/copy-") {
		return h.Store.Put(name, data, deadline)
	}
	h.copied.original.failRun("a copy stored the object %s (I14)", name)
	return nil
}

// PutIfVersion implements objstore.Store.
func (h sharedBucketHandle) PutIfVersion(name string, data []byte, version objstore.Version, deadline time.Time) error {
	isTable := strings.Contains(name, "/data/") || strings.Contains(name, "/overflow/") || strings.Contains(name, "/changes/")
	if !isTable && !strings.Contains(name, "/label-") {
		return h.Put(name, data, deadline)
	}
	h.copied.uploadedNames = append(h.copied.uploadedNames, name)
	return h.Store.PutIfVersion(name, data, version, deadline)
}

// Delete implements objstore.Store.
func (h sharedBucketHandle) Delete(names []string, _ time.Time) error {
	h.copied.original.failRun("a copy deleted the objects %v (I14)", names)
	return nil
}
