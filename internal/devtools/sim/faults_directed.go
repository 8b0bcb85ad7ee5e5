package sim

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// triggerTimeout is how long a directed fault waits for its event.
const triggerTimeout = 3 * time.Second

// directedFaults start an operation and wait for one of its steps, whose window a fault at a random time would rarely hit.
var directedFaults = []action[*cluster]{
	{"fault at a merge step", (*cluster).disruptMerge},
	{"fault at a split step", (*cluster).disruptSplit},
	{"fault at a move step", (*cluster).disruptMove},
	{"snapshots during a split", (*cluster).forceSnapshotsDuringSplit},
	{"catch-up in a random order", (*cluster).shuffleCatchUp},
	{"read from a deposed leader", (*cluster).readFromDeposedLeader},
	{"collection before a commit", (*cluster).collectBeforeCommit},
}

func (c *cluster) newAdminCall() *adminCall {
	return &adminCall{client: c.auditor, deadline: c.auditor.getDeadline(10 * time.Second)}
}

// commandTrigger fires on the first append that carries a selected command.
type commandTrigger struct {
	fired      sched.Signal
	isSelected func(*rangestate.Command) bool
	// command is nil until the trigger has fired. The fields after it describe the append.
	command          *rangestate.Command
	rangeID          keyspace.RangeID
	leader, follower *host
}

// observeMessage reports whether the trigger has fired, on this message or an earlier one.
func (t *commandTrigger) observeMessage(message raftMessage) bool {
	for _, command := range multiraft.ListCommands(message.Message) {
		if t.command == nil && t.isSelected(command) {
			t.command, t.rangeID, t.leader, t.follower = command, message.RangeID, message.from, message.to
			t.fired.Notify()
		}
	}
	return t.command != nil
}

// waitForCommand loses the messages that isLost selects from the moment when the trigger fires. It reports false if that never happens.
func (c *cluster) waitForCommand(t *commandTrigger, isLost messageFilter) (removeFilter func(), hasFired bool) {
	t.fired = c.process.NewSignal()
	removeFilter = c.addFilter(func(message raftMessage) bool { return t.observeMessage(message) && isLost(message) })
	t.fired.Wait(c.process.Now().Add(triggerTimeout))
	return removeFilter, t.command != nil
}

func (c *cluster) disruptMerge() {
	c.process.Go(func() {
		call, key := c.newAdminCall(), c.workload.drawBoundary(c.random)
		call.splitAt(key)
		call.mergeAt(key)
	})
	isPrepare := func(command *rangestate.Command) bool { return command.PrepareMerge != nil }
	isFreeze := func(command *rangestate.Command) bool { return command.Freeze != nil }
	isCommit := func(command *rangestate.Command) bool { return command.CommitMerge != nil }
	// A fault at the freeze often causes an abort, whose steps get a second fault.
	c.disruptCommands("fault at a merge step", drawItem(c.random, isPrepare, isFreeze, isFreeze, isCommit, isCommit), drawItem(c.random,
		func(command *rangestate.Command) bool { return command.AbortMerge != nil },
		func(command *rangestate.Command) bool { return command.Unfreeze != nil },
		func(command *rangestate.Command) bool { return command.FinishMerge != nil }))
}

func isSplit(command *rangestate.Command) bool { return command.Split != nil }

func (c *cluster) disruptSplit() {
	c.process.Go(c.newAdminCall().splitRange)
	c.disruptCommands("fault at a split step", drawItem(c.random, isSplit, func(command *rangestate.Command) bool { return command.SettleSplit != nil }))
}

func (c *cluster) disruptMove() {
	c.process.Go(c.newAdminCall().moveReplica)
	firstVersion, stepIndex := keyspace.ConfigVersion(0), keyspace.ConfigVersion(c.random.IntN(4))
	c.disruptCommands("fault at a move step", func(command *rangestate.Command) bool {
		change := command.ChangeReplicas
		if change != nil && firstVersion == 0 {
			firstVersion = change.ConfigVersion
		}
		return change != nil && change.ConfigVersion == firstVersion+stepIndex
	})
}

func (c *cluster) disruptCommands(name string, selectors ...func(*rangestate.Command) bool) {
	_ = sched.RunParallel(c.process, len(selectors), len(selectors), func(index int) error {
		c.disruptCommand(name, selectors[index])
		return nil
	})
}

// disruptCommand loses some messages of the one range that logs the command, while its other ranges keep each node alive, and may also stop a node.
func (c *cluster) disruptCommand(name string, isSelected func(*rangestate.Command) bool) {
	t := &commandTrigger{isSelected: isSelected}
	isLost := drawItem[messageFilter](c.random,
		func(raftMessage) bool { return true },
		func(message raftMessage) bool { return message.to == t.leader },
		func(message raftMessage) bool { return message.to == t.follower },
		func(raftMessage) bool { return false })
	removeFilter, hasFired := c.waitForCommand(t, func(message raftMessage) bool { return message.RangeID == t.rangeID && isLost(message) })
	defer removeFilter()
	if !hasFired {
		return
	}
	if drawBool(c.random) {
		c.process.Sleep(time.Duration(c.random.Int64N(int64(4*c.scenario.NetworkLatency + 4*c.scenario.DiskLatency))))
		stopped := drawItem(c.random, t.leader, t.leader, t.follower)
		defer c.machines[slices.Index(c.network.hosts, stopped)].holdNode(drawBool(c.random))()
	}
	c.waitDuringFaultFor(drawDuration(c.random, 300*time.Millisecond, 6*time.Second), name, "range", t.rangeID, "leader", t.leader)
}

// forceSnapshotsDuringSplit commits a split on a bare majority and keeps it unsettled. The followers that missed the entry, and then
// those that hold it without knowing of its commit, fall behind the parent's log, so each is offered a snapshot without the right half (I6).
func (c *cluster) forceSnapshotsDuringSplit() {
	const phaseDuration = 1500 * time.Millisecond
	c.process.Go(c.newAdminCall().splitRange)
	t := &commandTrigger{isSelected: isSplit}
	var holders []*host
	var areOthersConnected, areHoldersConnected bool
	removeFilter, hasFired := c.waitForCommand(t, func(message raftMessage) bool {
		switch {
		case message.RangeID != t.rangeID || message.to == t.leader:
			return message.RangeID == t.command.Split.ChildID
		case slices.Contains(holders, message.to):
			return !areHoldersConnected
		case message.Message.Kind == consensus.MessageAppend && len(holders) < c.scenario.Settings.Replicas/2:
			holders = append(holders, message.to)
			return false
		default:
			return !areOthersConnected
		}
	})
	defer removeFilter()
	if !hasFired {
		return
	}
	c.process.Sleep(phaseDuration)
	areOthersConnected = true
	// The parent's log must grow past the split.
	keyIndex, _ := slices.BinarySearch(c.workload.keys, string(t.command.Split.Key))
	if key := c.workload.keys[max(keyIndex-1, 0)]; key == counterKey {
		c.auditor.incrementCounter()
	} else {
		c.writeNewValue(key, phaseDuration)
	}
	// The leader keeps its log for a while after the first snapshot.
	c.process.Sleep(2 * phaseDuration)
	areHoldersConnected = true
	c.waitDuringFaultFor(phaseDuration, "snapshots during a split", "range", t.rangeID, "holders", holders)
}

func (c *cluster) writeNewValue(key string, timeout time.Duration) {
	c.auditor.writeKey(key, history.Operation{Value: c.workload.addValue(c.random, c.scenario.MaxValueSize)}, timeout)
}

// readFromDeposedLeader pauses a leader until its successor has overwritten a key, and then sends it a read before it can notice its isolation (I9).
func (c *cluster) readFromDeposedLeader() {
	if c.idleClient == nil {
		c.idleClient = c.addClient("idle")
	}
	key := c.workload.drawKey(c.random)
	route, err := router.CallRange(c.idleClient.router, nodeapi.DescribeRange, keyspace.Key(key), kv.Empty{}, c.idleClient.getDeadline(time.Second))
	m := c.findMachine(route.Leader)
	if err != nil || m == nil {
		return
	}
	leader, others, process := []*host{m.host}, c.network.hosts[:len(c.machines)], m.process
	defer c.network.blockLinks(leader, others)()
	defer c.network.blockLinks(others, leader)()
	c.logger.Info("fault: read from a deposed leader", "machine", m.address, "key", key)
	process.Pause()
	c.writeNewValue(key, triggerTimeout)
	process.Resume()
	_, _ = c.idleClient.readKey(key, time.Second)
}

// collectBeforeCommit delays the response that confirms an upload until a collection has deleted the object (I4, I8).
func (c *cluster) collectBeforeCommit() {
	if c.bucket.afterVerification != nil {
		return
	}
	verified, collected := c.process.NewSignal(), sched.NewFuture[struct{}](c.process)
	c.bucket.afterVerification = func() {
		verified.Notify()
		for !collected.IsResolved() {
			c.process.Sleep(pollInterval)
		}
	}
	call := c.newAdminCall()
	c.process.Go(func() { _, _ = tiering.TierSpan(call.router, call.drawSpan(), drawBool(c.random), call.deadline) })
	verified.Wait(c.process.Now().Add(triggerTimeout))
	if c.bucket.afterVerification == nil {
		c.logger.Info("fault: collection before a commit")
		_, _ = gc.RunCollection(call.router, 0, call.deadline)
	}
	c.bucket.afterVerification = nil
	collected.Resolve(struct{}{}, nil)
}
