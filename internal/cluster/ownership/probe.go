package ownership

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	probeTimeout = 2 * time.Second
	// maxProbeCount bounds the recorded members that one node asks, for the move of a large cluster.
	maxProbeCount = 32
	// A member may report for maxProbeRoundCount rounds, probeRoundDelay apart, that a stopped original responds.
	// Together they exceed the longest suspicion timeout.
	maxProbeRoundCount = 5
	probeRoundDelay    = time.Second
)

// describeMember takes the ID of the calling node.
var describeMember = kv.NewQuery[keyspace.NodeID, memberView](
	"ownership.describe_member", kv.ForNodes, kv.MetadataMemory)

// memberView is what a running member knows of its cluster.
type memberView struct {
	ClusterID keyspace.ClusterID `cbor:"1,keyasint"`
	NodeID    keyspace.NodeID    `cbor:"2,keyasint"`
	Address   string             `cbor:"3,keyasint"`
	// MemberAddresses holds Address, and then one entry for each member.
	MemberAddresses []string `cbor:"4,keyasint"`
	JoinAddresses   []string `cbor:"5,keyasint,omitempty"`
	// OriginalAddress is set if a process with the caller's node ID responds to heartbeats there.
	OriginalAddress string `cbor:"6,keyasint,omitempty"`
	// StartCount is that of the locationRecord.
	StartCount uint64 `cbor:"7,keyasint,omitempty"`
	IsOwner    bool   `cbor:"8,keyasint,omitempty"`
	// IsSettled is set if the member has not moved, or has had a lease since.
	IsSettled bool `cbor:"9,keyasint,omitempty"`
	// HasMachineContinuity is the result of that method of Peers.
	HasMachineContinuity bool `cbor:"10,keyasint,omitempty"`
	// LostHistory is the last argument of RecordLostHistory.
	LostHistory *system.Ownership `cbor:"11,keyasint,omitempty"`
}

func (g *Guard) buildView(peers Peers, caller keyspace.NodeID) memberView {
	if caller == g.options.NodeID {
		// That copy stores this process's claim.
		g.awaitEarlierClaims()
	}
	state, address := g.options.GetSystemState(), g.options.Location.Address
	view := memberView{
		ClusterID: state.ClusterID, NodeID: g.options.NodeID, Address: address, MemberAddresses: []string{address},
		JoinAddresses: g.options.JoinAddresses, StartCount: g.startCount, IsOwner: g.IsOwner(), IsSettled: !g.mayLoseTakeover(),
		HasMachineContinuity: peers.HasMachineContinuity(), LostHistory: g.lostHistory.Load(),
	}
	for _, node := range state.Nodes {
		if node.HasAddress() {
			view.MemberAddresses = append(view.MemberAddresses, peers.GetAddress(node.ID))
		}
	}
	if peers.IsResponding(caller) {
		view.OriginalAddress = peers.GetAddress(caller)
	}
	return view
}

// probeResult lists the running nodes that have this node's cluster ID.
type probeResult struct {
	// joined are in one cluster with a join address, or have this node as one. separate are the others.
	joined, separate []memberView
	// incompatibleAddresses answered as nodes of another release, and of any cluster.
	incompatibleAddresses []string
}

func (r probeResult) hasJoinedMemberAt(addresses map[keyspace.NodeID]string) bool {
	return slices.ContainsFunc(r.joined, func(view memberView) bool { return addresses[view.NodeID] == view.Address })
}

// findRunningOriginal returns an error that wraps ErrCopy on other signs that this node was copied instead of moved.
// isDetached is set if nothing links the join addresses to the recorded members.
func (g *Guard) findRunningOriginal(previousAddress string) (_ *originalEvidence, isDetached bool, _ error) {
	nodeID, address := g.options.NodeID, g.options.Location.Address
	recorded := g.options.GetSystemState().GetAddresses()
	var result probeResult
	for round := 1; ; round++ {
		result = g.probeMembers(slices.Sorted(maps.Values(recorded)), previousAddress)
		originalAddress := ""
		for _, view := range slices.Concat(result.joined, result.separate) {
			if view.NodeID == nodeID {
				return describeRunningOriginal(view), false, nil
			}
			originalAddress = max(originalAddress, view.OriginalAddress)
		}
		if originalAddress == "" {
			break
		} else if round == maxProbeRoundCount {
			return describeRunningOriginal(memberView{NodeID: nodeID, Address: originalAddress}), false, nil
		}
		g.options.Scheduler.Sleep(probeRoundDelay)
	}
	if slices.Contains(result.incompatibleAddresses, previousAddress) {
		return nil, false, fmt.Errorf("%w: a node of another release is running at %q, the last address of node %d",
			ErrCopy, previousAddress, nodeID)
	}
	others := slices.DeleteFunc(slices.Clone(g.options.JoinAddresses), func(join string) bool { return join == address })
	isDetached = address != previousAddress && len(g.options.JoinAddresses) > 0 && !result.hasJoinedMemberAt(recorded) &&
		!containsAny(others, slices.Sorted(maps.Values(recorded)))
	if isDetached && len(result.joined) == 0 && len(result.separate) > 0 {
		return nil, false, fmt.Errorf("%w: node %d of its cluster is running at %q, and --join %q names no member of it. "+
			"To move node %d within that cluster, add a member to --join",
			ErrCopy, result.separate[0].NodeID, result.separate[0].Address, g.options.JoinAddresses, nodeID)
	}
	return nil, isDetached, nil
}

// areOtherMembersSettled reports whether all other members run, and none of them may be a stale copy.
func (g *Guard) areOtherMembersSettled() bool {
	views := g.probeCurrentMembers()
	settledIDs, memberCount := map[keyspace.NodeID]bool{g.options.NodeID: true}, 0
	for _, view := range views {
		if view.NodeID == g.options.NodeID || !view.IsSettled {
			return false
		}
		// The members' own count includes the nodes that have joined since the copy.
		settledIDs[view.NodeID], memberCount = true, max(memberCount, len(view.MemberAddresses)-1)
	}
	return len(views) > 0 && len(settledIDs) >= memberCount
}

// probeCurrentMembers returns joined views, possibly several of one node. It also asks the addresses that those name,
// since members may have moved or joined while this node was stopped.
func (g *Guard) probeCurrentMembers() []memberView {
	recorded := slices.Sorted(maps.Values(g.options.GetSystemState().GetAddresses()))
	views := g.probeMembers(recorded, g.formerAddress).joined
	known, learned := slices.Concat(recorded, g.options.JoinAddresses), map[string]bool{}
	for _, view := range views {
		for _, address := range view.MemberAddresses {
			if !slices.Contains(known, address) {
				learned[address] = true
			}
		}
	}
	if len(learned) == 0 {
		return views
	}
	return append(views, g.probeMembers(slices.Sorted(maps.Keys(learned)), g.formerAddress).joined...)
}

// probeMembers asks the join addresses, previousAddress, and a sample of recorded.
func (g *Guard) probeMembers(recorded []string, previousAddress string) (result probeResult) {
	options, clusterID := &g.options, g.options.GetSystemState().ClusterID
	sample := slices.Clone(recorded)
	options.Scheduler.Random().Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	addresses := slices.Concat(options.JoinAddresses, []string{previousAddress}, sample[:min(len(sample), maxProbeCount)])
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	views, errs := make([]memberView, len(addresses)), make([]error, len(addresses))
	_ = sched.RunParallel(options.Scheduler, len(addresses), len(addresses), func(index int) error {
		views[index], errs[index] = g.probeAddress(addresses[index])
		return nil
	})
	// A join address may be an alias, such as that of a load balancer.
	joinAddresses := slices.Clone(options.JoinAddresses)
	for index, address := range addresses {
		if code := kv.GetStatus(errs[index]); code == kv.StatusInvalid || code == kv.StatusFailed {
			result.incompatibleAddresses = append(result.incompatibleAddresses, address)
		} else if views[index].ClusterID == clusterID && slices.Contains(options.JoinAddresses, address) {
			joinAddresses = append(joinAddresses, views[index].Address)
		}
	}
	for _, view := range views {
		switch {
		case view.ClusterID != clusterID:
		case containsAny(view.MemberAddresses, joinAddresses), slices.Contains(view.JoinAddresses, options.Location.Address):
			result.joined = append(result.joined, view)
		default:
			result.separate = append(result.separate, view)
		}
	}
	return result
}

// probeAddress uses a router of its own, since the node's router would learn the original's addresses and use them.
func (g *Guard) probeAddress(address string) (memberView, error) {
	scheduler := g.options.Scheduler
	prober := router.New(router.Options{Scheduler: scheduler, Dialer: g.options.Dialer, Endpoints: []string{address}})
	defer prober.Close()
	return router.CallAddress(prober, describeMember, address, g.options.NodeID, scheduler.Now().Add(probeTimeout))
}

func containsAny(addresses, candidates []string) bool {
	return slices.ContainsFunc(candidates, func(candidate string) bool { return slices.Contains(addresses, candidate) })
}
