package node

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/changefeed"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/server/retirement"
)

// confirmationDelay is the time after a start in which most disks are confirmed without a survey.
// It includes the wait for an unavailable bucket, since each survey calls every node.
const confirmationDelay = 2500 * time.Millisecond

// maxErasureSurveyInterval is long, since every node that lost power repeats that survey while any range is unavailable.
const maxErasureSurveyInterval = time.Minute

// electionPollInterval exceeds the usual backoff between campaigns.
const electionPollInterval = time.Second

// RecordShutdown lets the next start confirm the disk without the other nodes, even after a reboot (I13).
// The node must not serve afterwards.
func (n *Node) RecordShutdown(deadline time.Time) {
	if m := n.member.Load(); m != nil {
		// The deadline is for the bucket.
		timeout := deadline.Sub(m.Scheduler.Now())
		if err := m.RestoreFiles(); err != nil {
			m.Logger.Error("cannot restore the deleted files of the data directory", "error", err)
		}
		counted := sched.NewFuture[kv.Empty](m.Scheduler)
		m.Scheduler.Go(func() { counted.Resolve(kv.Empty{}, m.guard.CountForeignClaims(timeout)) })
		if err := m.GetPeers().RecordShutdown(n.getDeadline(timeout)); err != nil {
			m.Logger.Warn("cannot record the shutdown; after a reboot, this node will need its peers", "error", err)
		}
		if _, err := counted.Wait(time.Time{}); err != nil {
			m.Logger.Info("cannot look for the claims of copies", "error", err)
		}
	}
}

func (m *member) confirmDisk(request nodeapi.ConfirmDiskRequest, processID uint64) (done kv.Empty, _ error) {
	if request.ProcessID != 0 && request.ProcessID != processID {
		return done, kv.NewError(kv.StatusFailed, "node %d has restarted since the command began; check its disk again", m.NodeID)
	}
	peers := m.GetPeers()
	if err := peers.GetRollbackError(); err != nil && !request.AcceptsDataLoss {
		return done, kv.NewError(kv.StatusFailed, "%v; start the other nodes, or add --accept-data-loss", err)
	}
	if err := m.revokePreviousMachine(); err != nil && !request.AcceptsDataLoss {
		return done, kv.NewError(kv.StatusFailed, "node %d has moved, and cannot record that in the bucket: %v; repair "+
			"the bucket, or ensure that the old data directory never starts and add --accept-data-loss", m.NodeID, err)
	}
	if request.AcceptsDataLoss && !peers.IsConfirmed(nil) {
		if err := peers.RecordAcceptedLoss(m.Scheduler.Now().Add(surveyTimeout)); err != nil {
			return done, kv.NewError(kv.StatusRetry, "node %d cannot record the accepted loss: %v", m.NodeID, err)
		}
		if feeds := m.System.GetSystemState().Feeds.Descriptors; len(feeds) > 0 {
			m.Scheduler.Go(func() { changefeed.InterruptFeeds(m.Router, feeds) })
		}
	}
	peers.ConfirmByOperator()
	if m.DiscardFloors(); !peers.IsConfirmed(nil) {
		return done, kv.NewError(kv.StatusRetry, "node %d is still asking its peers for their records", m.NodeID)
	}
	return done, nil
}

// revokePreviousMachine keeps the machine that a node has left from confirming the old directory (I13).
// Only an operator's confirmation needs it: after one by the voters, a replica abstains if a quorum lacks a witness of the new boot.
func (m *member) revokePreviousMachine() error {
	if !m.guard.IsMoved() || m.GetPeers().IsConfirmed(nil) {
		return nil
	}
	if err := m.objects.CheckLabel(objstore.PriorityRead, m.Scheduler.Now().Add(surveyTimeout)); err != nil {
		return err
	}
	return m.GetPeers().RecordResume()
}

// resolveUnconfirmedDisk asks the cluster which ranges the node is in, which a restored disk would not know.
// Their voters can then confirm it although a peer is absent. A disk that the machine knows to be behind is retired.
func (n *Node) resolveUnconfirmedDisk(m *member) {
	peers, scheduler := m.GetPeers(), n.environment.Scheduler
	scheduler.Go(func() {
		if scheduler.Sleep(confirmationDelay + surveyTimeout); !peers.IsConfirmed(nil) {
			m.Logger.Warn(m.describeUnconfirmedDisk())
		}
	})
	scheduler.Sleep(confirmationDelay)
	source := &membershipSource{node: n, member: m}
	lacksWitnesses := func(route kv.Route) bool { return !m.isRangeWitnessed(&route.Descriptor) }
	for interval := minSurveyInterval; !peers.IsConfirmed(nil); scheduler.Sleep(interval) {
		interval = min(2*interval, maxSurveyInterval)
		if peers.GetRollbackError() != nil {
			n.retireIfReplaceable(m)
		} else if !slices.ContainsFunc(m.Directory.List(keyspace.Span{}), lacksWitnesses) {
			// The cached routes save surveys that would fail.
			m.confirmByVoters(source)
		}
	}
	m.ruleOutErasedReplicas(source)
}

func (n *Node) retireIfReplaceable(m *member) {
	status, err := admin.GetStatus(n.router, n.getDeadline(surveyTimeout))
	if rollbackError := m.GetPeers().GetRollbackError(); err == nil && rollbackError != nil && retirement.CheckMajorities(status, m.identity.getOwner()) == nil {
		n.retireIdentity(rollbackError)
	}
}

func (m *member) confirmByVoters(source *membershipSource) {
	membership, err := source.surveyMembership()
	lacksWitnesses := func(descriptor keyspace.Descriptor) bool { return !m.isRangeWitnessed(&descriptor) }
	if err == nil && m.GetPeers().GetRollbackError() == nil && membership.IsComplete && !slices.ContainsFunc(membership.Descriptors, lacksWitnesses) {
		m.GetPeers().ConfirmByVoters()
	}
}

// ruleOutErasedReplicas surveys the cluster until the node has the data of each replica that the ranges place on it.
// Any later replica without data is new, and may vote without a floor.
func (m *member) ruleOutErasedReplicas(source *membershipSource) {
	lacksReplica := func(descriptor keyspace.Descriptor) bool { return m.LacksReplica(&descriptor) }
	for interval := time.Second; m.MayHaveErasedReplicas(); interval = min(2*interval, maxErasureSurveyInterval) {
		m.waitForElections()
		membership, err := source.surveyMembership()
		if err == nil && membership.IsCurrent && !slices.ContainsFunc(membership.Descriptors, lacksReplica) {
			m.ForgetReboot()
			return
		}
		m.Scheduler.Sleep(interval)
	}
}

// waitForElections waits while the node's replicas are gaining leaders. A survey would fail meanwhile, and slow the elections.
func (m *member) waitForElections() {
	for previousCount := math.MaxInt; ; m.Scheduler.Sleep(electionPollInterval) {
		count := m.CountLeaderlessReplicas()
		if count == 0 || count >= previousCount {
			return
		}
		previousCount = count
	}
}

// isRangeWitnessed reports whether the range's voters have confirmed the disk, or descriptor excludes it.
func (m *member) isRangeWitnessed(descriptor *keyspace.Descriptor) bool {
	_, isMember := descriptor.FindReplicaOnNode(m.NodeID)
	return !isMember || m.GetPeers().HasWitnessInEveryMajority(descriptor)
}

func (m *member) describeUnconfirmedDisk() string {
	if err := m.GetPeers().GetRollbackError(); err != nil {
		return fmt.Sprintf("this node serves nothing, and will rejoin once its ranges work without it: %v", err)
	}
	return fmt.Sprintf("nothing proves that this disk is current, so ranges that lack another voter wait; start the "+
		"other nodes, or, if it was not restored from a copy, run `tierkv node confirm-disk %d`", m.NodeID)
}
