// Package bootstrap lets the nodes of one join list create at most one cluster (I13).
//
// A node first announces its attempt, and then needs an answer from every join address that shows neither a cluster
// nor an attempt. Of two nodes that ask each other, at least one therefore sees the other's attempt or its result.
// A majority of answers would not do, since a wiped or added node knows nothing of the cluster that exists.
package bootstrap

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const probeTimeout = time.Second

// Guard is one node's part of the protocol. Its methods are thread-safe.
type Guard struct {
	Router        *router.Router
	Address       string
	JoinAddresses []string
	Token         system.Token
	// GetMembership returns zero IDs only if the node is certain to have no identity on its disk.
	GetMembership func() (nodeapi.ProcessIdentity, error)

	// attempt is the cluster that this node is creating, or nil. It need not be durable, since a crash ends it.
	attempt atomic.Pointer[keyspace.ClusterID]
}

// IdentifyProcess serves nodeapi.IdentifyProcess.
func (g *Guard) IdentifyProcess(callerAddress string) (nodeapi.ProcessIdentity, error) {
	// An attempt ends after its membership begins, so this order of reads cannot miss both.
	attempt := g.attempt.Load()
	identity, err := g.GetMembership()
	identity.Token, identity.JoinsCaller = g.Token, slices.Contains(g.JoinAddresses, callerAddress)
	if identity.NodeID == 0 && attempt != nil {
		identity.ClusterID = *attempt
	}
	return identity, err
}

// CreateCluster calls create if no other cluster can exist. A blocking reason is a reason to call it again; err is final.
func (g *Guard) CreateCluster(clusterID keyspace.ClusterID, create func() error) (blockingReason string, err error) {
	if !g.attempt.CompareAndSwap(nil, &clusterID) {
		if running := g.attempt.Load(); running == nil || *running == clusterID {
			return "", kv.NewError(kv.StatusUnknown, "an earlier attempt of this init may still succeed")
		}
		return describeRival(g.Address), nil
	}
	defer g.attempt.Store(nil)
	if blockingReason, err := g.checkAnswers(clusterID, g.probeJoinAddresses()); blockingReason != "" || err != nil {
		return blockingReason, err
	}
	return "", create()
}

type probeAnswer struct {
	nodeapi.ProcessIdentity
	address string
	err     error
}

func (g *Guard) probeJoinAddresses() []probeAnswer {
	scheduler, answers := g.Router.GetScheduler(), make([]probeAnswer, len(g.JoinAddresses))
	deadline := scheduler.Now().Add(probeTimeout)
	_ = sched.RunParallel(scheduler, len(answers), len(answers), func(index int) error {
		address := g.JoinAddresses[index]
		identity, err := router.CallAddress(g.Router, nodeapi.IdentifyProcess, address, g.Address, deadline)
		answers[index] = probeAnswer{identity, address, err}
		return nil
	})
	return answers
}

func (g *Guard) checkAnswers(clusterID keyspace.ClusterID, answers []probeAnswer) (blockingReason string, _ error) {
	isListed, isJoinedByAll := false, true
	for _, answer := range answers {
		switch {
		case answer.err != nil:
			blockingReason = fmt.Sprintf("every node in --join must confirm that it is in no cluster, and %s has not: %v",
				answer.address, answer.err)
		case answer.Token == g.Token:
			isListed = true
		case answer.NodeID != 0:
			return "", NewInitializedError(answer.address, answer.ClusterID)
		case answer.HasRetiredFiles:
			return "", fmt.Errorf("the cluster is already initialized: the node at %s has its retired files",
				answer.address)
		case answer.ClusterID == keyspace.ClusterID{}:
			isJoinedByAll = isJoinedByAll && answer.JoinsCaller
		case bytes.Compare(answer.ClusterID[:], clusterID[:]) < 0:
			// Only the attempt with the lowest ID is repeated, so simultaneous ones cannot block each other for ever.
			return "", fmt.Errorf("%s; see `tierkv status`", describeRival(answer.address))
		default:
			blockingReason = describeRival(answer.address)
		}
	}
	if blockingReason == "" && !isListed && !isJoinedByAll {
		return "", fmt.Errorf("the node at %s is not in --join, so no other would find it; run init on one of %s",
			g.Address, strings.Join(g.JoinAddresses, ", "))
	}
	return blockingReason, nil
}

func describeRival(address string) string { return "another init is in progress at " + address }

// NewInitializedError returns the refusal to create a second cluster.
func NewInitializedError(address string, clusterID keyspace.ClusterID) error {
	return fmt.Errorf("the cluster is already initialized: the node at %s is in cluster %s", address, clusterID)
}
