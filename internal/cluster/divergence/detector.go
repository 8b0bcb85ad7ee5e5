// Package divergence compares the replicated state of each range's replicas in the background.
//
// It adds no log entry, so an idle range stays idle. A state is immutable, so a leader that has the same one before
// and after it asks its followers had that state at every index in between, and so must a follower at such an index.
package divergence

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// The pause between two rounds grows with the replica count, which bounds their share of a core.
	minInterval        = 10 * time.Second
	intervalPerReplica = 4 * time.Millisecond
	// applyDelay lets followers reach the index at which a round began.
	applyDelay  = 250 * time.Millisecond
	callTimeout = 10 * time.Second
)

// listDigests returns the digests of those of the given ranges of which the node has data.
var listDigests = kv.NewQuery[[]keyspace.RangeID, []stateDigest](
	"divergence.list_digests", kv.ForNodes, kv.MetadataMemory)

type stateDigest struct {
	RangeID      keyspace.RangeID  `cbor:"1,keyasint"`
	AppliedIndex keyspace.LogIndex `cbor:"2,keyasint"`
	Hash         uint64            `cbor:"3,keyasint"`
}

type hashedState struct {
	state *rangestate.State
	hash  uint64
}

// Detector checks the ranges that its node leads. Its methods are thread-safe.
type Detector struct {
	*nodeapi.Services
	comparisons prometheus.Counter

	mutex  sync.Mutex
	hashes map[keyspace.RangeID]hashedState
	// findings is replaced, never modified.
	findings []nodeapi.Divergence
}

// Start registers the package's method and starts its task.
func Start(services *nodeapi.Services) *Detector {
	factory := promauto.With(services.Metrics)
	d := &Detector{Services: services, hashes: map[keyspace.RangeID]hashedState{}}
	d.comparisons = factory.NewCounter(prometheus.CounterOpts{
		Name: "tierkv_state_comparisons_total", Help: "Comparisons of a follower's replicated state with this node's.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierkv_diverged_ranges",
		Help: "Ranges led by this node whose replicas differ in their replicated state.",
	}, func() float64 { return float64(len(d.ListFindings())) })
	nodeapi.RegisterNodeMethod(d.Methods, listDigests, d.serveDigests)
	d.Scheduler.Go(d.runLoop)
	return d
}

// ListFindings returns the diverged ranges as of the last round, sorted by ID.
func (d *Detector) ListFindings() []nodeapi.Divergence {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.findings
}

func (d *Detector) runLoop() {
	for {
		interval := minInterval + time.Duration(d.Host.GetNodeLoad().ReplicaCount)*intervalPerReplica
		// Without jitter, every round could coincide with a periodic command.
		d.Scheduler.Sleep(interval - time.Duration(d.Scheduler.Random().Int64N(int64(interval/4))))
		d.runRound()
	}
}

func findReplica(replicas []nodeapi.ReplicaStatus, id keyspace.RangeID) *nodeapi.ReplicaStatus {
	index, isFound := slices.BinarySearchFunc(replicas, id, func(r nodeapi.ReplicaStatus, id keyspace.RangeID) int {
		return cmp.Compare(r.State.Descriptor.ID, id)
	})
	if !isFound {
		return nil
	}
	return &replicas[index]
}

// hashState encodes each state once.
func (d *Detector) hashState(state *rangestate.State) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hashes[state.Descriptor.ID].state != state {
		d.hashes[state.Descriptor.ID] = hashedState{state, xxh3.Hash(codec.Marshal(state))}
	}
	return d.hashes[state.Descriptor.ID].hash
}

func (d *Detector) serveDigests(rangeIDs []keyspace.RangeID) (digests []stateDigest, _ error) {
	replicas, pacer := d.Host.ListReplicas(), d.Admission.NewPacer(admission.Maintenance)
	for _, id := range rangeIDs {
		if replica := findReplica(replicas, id); replica != nil {
			digests = append(digests, stateDigest{id, replica.AppliedIndex, d.hashState(replica.State)})
			pacer.YieldIfDue()
		}
	}
	return digests, nil
}

type followerDigest struct {
	stateDigest
	nodeID keyspace.NodeID
}

// fetchDigests sends one request to each node that follows this one.
func (d *Detector) fetchDigests(replicas []nodeapi.ReplicaStatus) map[keyspace.RangeID][]followerDigest {
	requests := map[keyspace.NodeID][]keyspace.RangeID{}
	for _, replica := range replicas {
		for _, member := range replica.State.Descriptor.Replicas {
			if replica.IsLeader && member.NodeID != d.NodeID && d.Host.IsNodeAlive(member.NodeID) {
				requests[member.NodeID] = append(requests[member.NodeID], replica.State.Descriptor.ID)
			}
		}
	}
	nodeIDs, deadline := slices.Sorted(maps.Keys(requests)), d.Scheduler.Now().Add(callTimeout)
	responses := make([][]stateDigest, len(nodeIDs))
	_ = sched.RunParallel(d.Scheduler, len(nodeIDs), len(nodeIDs), func(i int) error {
		// A node that does not answer is compared in a later round.
		responses[i], _ = router.CallNode(d.Router, listDigests, nodeIDs[i], requests[nodeIDs[i]], deadline)
		return nil
	})
	digests := map[keyspace.RangeID][]followerDigest{}
	for i, response := range responses {
		for _, digest := range response {
			digests[digest.RangeID] = append(digests[digest.RangeID], followerDigest{digest, nodeIDs[i]})
		}
	}
	return digests
}

func (d *Detector) runRound() {
	before := d.Host.ListNonFollowers()
	d.Scheduler.Sleep(applyDelay)
	digests := d.fetchDigests(before)
	after, pacer := d.Host.ListReplicas(), d.Admission.NewPacer(admission.Maintenance)
	previous := map[keyspace.RangeID][]keyspace.NodeID{}
	for _, finding := range d.ListFindings() {
		previous[finding.RangeID] = finding.Followers
	}
	var findings []nodeapi.Divergence
	for i := range before {
		id := before[i].State.Descriptor.ID
		followers := d.listDifferingNodes(&before[i], findReplica(after, id), digests[id], previous[id])
		if pacer.YieldIfDue(); followers == nil {
			continue
		}
		if previous[id] == nil {
			d.Logger.Error("replicas have diverged", "range", id, "followers", followers)
		}
		findings = append(findings, nodeapi.Divergence{
			RangeID: id, Leader: d.NodeID, Followers: followers, ReplicaCount: len(before[i].State.Descriptor.Replicas),
		})
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.findings = findings
	maps.DeleteFunc(d.hashes, func(id keyspace.RangeID, _ hashedState) bool { return findReplica(after, id) == nil })
}

// listDifferingNodes keeps the previous result for a follower that this round cannot compare.
func (d *Detector) listDifferingNodes(
	before, after *nodeapi.ReplicaStatus, digests []followerDigest, previous []keyspace.NodeID,
) (nodeIDs []keyspace.NodeID) {
	if after == nil || !after.IsLeader {
		return nil
	}
	for _, member := range after.State.Descriptor.Replicas {
		isDifferent := slices.Contains(previous, member.NodeID)
		for _, digest := range digests {
			isCovered := before.AppliedIndex <= digest.AppliedIndex && digest.AppliedIndex <= after.AppliedIndex
			if digest.nodeID == member.NodeID && isCovered && before.State == after.State {
				isDifferent = digest.Hash != d.hashState(after.State)
				d.comparisons.Inc()
			}
		}
		if isDifferent {
			nodeIDs = append(nodeIDs, member.NodeID)
		}
	}
	return nodeIDs
}
