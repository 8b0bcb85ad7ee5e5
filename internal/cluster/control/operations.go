package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// maxConcurrentTransferCount keeps the ranges that are between two leaders a small share of all.
	maxConcurrentTransferCount = 64
	transferTimeout            = 3 * time.Second
	mergeTimeout               = 15 * time.Second
	moveCallTimeout            = 5 * time.Second
	// A move may take baseMoveTimeout plus moveTimeoutFactor times what snapshot_rate needs for one copy.
	baseMoveTimeout   = 30 * time.Second
	moveTimeoutFactor = 16
	// loadHoldFactor times split_delay is how long a range that moved for load or disk stays, so that noise does not move it back.
	loadHoldFactor = 6
	// warningFailureCount is the number of consecutive failures on one range that is logged as a warning. Fewer are ordinary races.
	warningFailureCount = 4
)

var errDeposed = errors.New("this node no longer leads the system range")

// startOperations marks the operations' ranges busy and runs each operation on its own task.
func (c *coordinator) startOperations(operations []placement.Operation, cluster *placement.Cluster) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, operation := range operations {
		records := []*rangeRecord{c.ensureRangeRecord(operation.Range.ID)}
		if operation.Kind == placement.OperationMerge {
			records = append(records, c.ensureRangeRecord(operation.Right.ID))
		}
		moveTimeout := baseMoveTimeout
		for _, record := range records {
			record.isRunning, record.targetNodes, record.targetLeader = true, operation.Nodes, operation.Leader
			moveTimeout += time.Duration(moveTimeoutFactor*record.stats.HotBytes/max(cluster.Settings.SnapshotRate, 1)) * time.Second
		}
		if operation.Kind == placement.OperationMove && (operation.Reason == placement.ReasonLoad || operation.Reason == placement.ReasonDisk) {
			records[0].extendHold(cluster.Now.Add(loadHoldFactor * cluster.Settings.SplitDelay))
		}
		c.runningCount++
		c.Scheduler.Go(func() { c.finishOperation(&operation, records, c.runOperation(&operation, moveTimeout)) })
	}
}

func (c *coordinator) runOperation(operation *placement.Operation, moveTimeout time.Duration) error {
	switch operation.Kind {
	case placement.OperationTransfer:
		return c.transferLeadership(operation)
	case placement.OperationMerge:
		return c.mergeRanges(operation, moveTimeout)
	default:
		return c.moveRange(&operation.Range, operation.Nodes, operation.Reason, moveTimeout)
	}
}

func (c *coordinator) transferLeadership(operation *placement.Operation) error {
	c.transferSlots.Acquire(1, time.Time{})
	defer c.transferSlots.Release(1)
	if !c.isLeading() {
		return errDeposed
	}
	isOptional := operation.Reason == placement.ReasonLoad || operation.Reason == placement.ReasonCount || operation.Reason == placement.ReasonZone
	request := nodeapi.TransferRequest{NodeID: operation.Leader, IsOptional: isOptional}
	_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, operation.Range.Span.Start, request, c.Scheduler.Now().Add(transferTimeout))
	return err
}

// moveRange resumes the move in short calls, so that it can abort as soon as the plan behind it is obsolete.
func (c *coordinator) moveRange(descriptor *keyspace.Descriptor, nodes []keyspace.NodeID, reason placement.Reason, timeout time.Duration) error {
	if err := c.checkReceiverLinks(descriptor, nodes); err != nil {
		return err
	}
	request := nodeapi.NewChangeReplicasRequest(descriptor, nodes)
	request.Reason = string(reason)
	for deadline := c.Scheduler.Now().Add(timeout); ; {
		route, err := router.CallRange(c.Router, nodeapi.ChangeReplicas, descriptor.Span.Start, request, c.Scheduler.Now().Add(moveCallTimeout))
		if err == nil {
			c.Directory.Update(route)
			return nil
		}
		if status := kv.GetStatus(err); status != kv.StatusRetry && status != kv.StatusUnknown || c.Scheduler.Now().After(deadline) {
			return err
		}
		if !c.isLeading() {
			return errDeposed
		}
		for _, id := range nodes {
			if _, isMember := descriptor.FindReplicaOnNode(id); !isMember && !c.canReceiveReplica(id) {
				return fmt.Errorf("node %d can no longer receive the replica", id)
			}
		}
		if err := c.checkReduction(descriptor, nodes); err != nil {
			return err
		}
	}
}

// checkReduction fails for a move to fewer nodes that keeps one that is down, and removes a live one. Its leader refuses that.
func (c *coordinator) checkReduction(descriptor *keyspace.Descriptor, nodes []keyspace.NodeID) error {
	isDown := func(id keyspace.NodeID) bool {
		node, _ := c.findMember(id)
		return !node.IsLive
	}
	current := descriptor.ListNodes()
	removesLiveNode := slices.ContainsFunc(current, func(id keyspace.NodeID) bool { return !slices.Contains(nodes, id) && !isDown(id) })
	if index := slices.IndexFunc(nodes, isDown); index >= 0 && len(nodes) < len(current) && removesLiveNode {
		return fmt.Errorf("node %d, which the move keeps, is down", nodes[index])
	}
	return nil
}

func (c *coordinator) canReceiveReplica(id keyspace.NodeID) bool {
	node, isMember := c.findMember(id)
	return isMember && node.CanReceive()
}

func (c *coordinator) findMember(id keyspace.NodeID) (placement.Node, bool) {
	state, now := c.Host.GetSystemState(), c.Scheduler.Now()
	node, isMember := state.FindNode(id)
	if !isMember {
		return placement.Node{}, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.describeMember(node, now, getDownTimeout(state)), true
}

func (c *coordinator) mergeRanges(operation *placement.Operation, moveTimeout time.Duration) error {
	for _, descriptor := range []*keyspace.Descriptor{&operation.Range, &operation.Right} {
		if !slices.Equal(descriptor.ListNodes(), operation.Nodes) {
			if err := c.moveRange(descriptor, operation.Nodes, operation.Reason, moveTimeout); err != nil {
				return err
			}
		}
	}
	request := nodeapi.MergeRequest{Boundary: operation.Right.Span.Start, Reason: string(operation.Reason)}
	_, err := router.CallRange(c.Router, nodeapi.MergeRange, operation.Range.Span.Start, request, c.Scheduler.Now().Add(mergeTimeout))
	return err
}

func (c *coordinator) finishOperation(operation *placement.Operation, records []*rangeRecord, err error) {
	now := c.Scheduler.Now()
	// Only a move returns its result. The others leave the range busy until its leader can have reported.
	reportedAt := now.Add(3 * getReportInterval(c.Host.GetSystemState()))
	c.mutex.Lock()
	c.runningCount--
	for _, record := range records {
		record.isRunning, record.targetNodes = false, nil
		if err != nil {
			if cutLink, isCutLink := errors.AsType[*cutLinkError](err); isCutLink {
				record.recordCutReceiver(cutLink.receiverID)
			}
			record.failureCount++
			record.targetLeader, record.lastError, record.busyUntil = 0, err.Error(), now.Add(getBackoff(record.failureCount))
			continue
		}
		record.failureCount, record.lastError, record.unreachableNodes = 0, "", nil
		if operation.Kind != placement.OperationMove {
			record.busyUntil = reportedAt
		} else {
			record.failedLeaders, record.cutReceivers = nil, nil
		}
	}
	failureCount := records[0].failureCount
	c.mutex.Unlock()
	c.wakeup.Notify()
	c.recordOutcome(operation, failureCount, err)
}

func (c *coordinator) recordOutcome(operation *placement.Operation, failureCount int, err error) {
	result, level := "ok", slog.LevelDebug
	attributes := []any{"kind", operation.Kind.String(), "reason", operation.Reason, "range", operation.Range.ID, "from", operation.Range.ListNodes()}
	if operation.Kind == placement.OperationTransfer {
		attributes = append(attributes, "leader", operation.Leader)
	} else {
		attributes = append(attributes, "to", operation.Nodes)
	}
	if err != nil {
		result, attributes = "error", append(attributes, "error", err, "failure_count", failureCount)
	}
	if failureCount >= warningFailureCount {
		level = slog.LevelWarn
	} else if operation.Kind != placement.OperationTransfer {
		level = slog.LevelInfo
	}
	c.Logger.Log(context.Background(), level, "placement operation finished", attributes...)
	c.metrics.operations.WithLabelValues(operation.Kind.String(), string(operation.Reason), result).Inc()
}
