package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

const rangeConcurrency = 256

// Choices holds the operator's decisions on losses at which a recovery otherwise stops.
type Choices struct {
	// AcceptsMissingObjects allows a recovery after which the reads that need those objects fail.
	AcceptsMissingObjects bool                `cbor:"1,keyasint,omitempty"`
	UncertainKeys         UncertainKeysChoice `cbor:"2,keyasint,omitempty"`
	// InspectedPointID is the point for which the choices were made, and is set by RecoverRanges. That a lost range does not
	// answer a later cycle needs no further choice.
	InspectedPointID *keyspace.GCEpoch `cbor:"3,keyasint,omitzero"`
	// AcceptsUnverifiedCopies lets hot tables of release 0.4 replace a damaged table, unless they are known to differ from the bucket.
	AcceptsUnverifiedCopies bool `cbor:"4,keyasint,omitempty"`
}

// Client runs the recovery commands.
type Client struct {
	Router *router.Router
	// Deadline never passes if it is zero.
	Deadline time.Time
	// ReportLoss, if set, receives sentences that state what will be lost, before anything changes.
	ReportLoss func(sentence string)
	// IsDryRun ends a command after those reports.
	IsDryRun bool
	// ReportWait, if set, receives the reason for each wait of several seconds, before the wait begins.
	ReportWait func(reason string)
	Choices

	// nodeID is the node that accesses the bucket for the command, or zero for any.
	nodeID keyspace.NodeID
	// allowsListing is set by RecoverCluster, which must serve sooner than a HEAD for each object allows.
	allowsListing bool
}

func (c Client) reportLoss(format string, arguments ...any) {
	if c.ReportLoss != nil {
		c.ReportLoss(fmt.Sprintf(format, arguments...))
	}
}

func (c Client) reportWait(format string, arguments ...any) {
	if c.ReportWait != nil {
		c.ReportWait(fmt.Sprintf(format, arguments...))
	}
}

// FormatTime formats a time of a system.RecoveryPoint.
func FormatTime(unixNanoseconds int64) string {
	return time.Unix(0, unixNanoseconds).UTC().Format(time.RFC3339)
}

// ListPoints returns the recovery points of all clusters in the bucket, oldest first. It needs no quorum.
func (c Client) ListPoints() ([]system.RecoveryPoint, error) {
	return router.CallNode(c.Router, listPoints, c.nodeID, kv.Empty{}, c.Deadline)
}

// selectClusterPoints sorts by ID, since the clocks of a cluster's nodes may differ.
func selectClusterPoints(points []system.RecoveryPoint, clusterID keyspace.ClusterID) []system.RecoveryPoint {
	points = slices.DeleteFunc(slices.Clone(points), func(p system.RecoveryPoint) bool { return p.ClusterID != clusterID })
	slices.SortFunc(points, func(a, b system.RecoveryPoint) int { return cmp.Compare(a.ID, b.ID) })
	return points
}

// readSummary returns one missing entry for the zero point.
func (c Client) readSummary(point system.RecoveryPoint) (*recoverypoint.Summary, error) {
	if point.ID == 0 {
		return &recoverypoint.Summary{Entries: []recoverypoint.Entry{{Span: keyspace.UserSpan}}}, nil
	}
	var data []byte
	for {
		request := chunkRequest{Point: point, Offset: uint32(len(data))}
		chunk, err := router.CallNode(c.Router, readSummaryChunk, c.nodeID, request, c.Deadline)
		if err != nil {
			return nil, fmt.Errorf("read recovery point %d: %w", point.ID, err)
		}
		if data = append(data, chunk...); len(chunk) < chunkSize {
			return recoverypoint.DecodeSummary(data)
		}
	}
}

func (c Client) commitCommand(command system.RecoveryCommand) (*system.State, error) {
	return c.commitIfSurveyHolds(command, nil)
}

func (c Client) commitIfSurveyHolds(command system.RecoveryCommand, condition *surveyCondition) (*system.State, error) {
	request := commitRequest{command, nodeapi.GetCallerVersion(), condition}
	return router.CallRange(c.Router, commitCommand, keyspace.SystemKey, request, c.Deadline)
}

// waitForLeaseExpiry returns once no node can serve on a lease from before fenceTime.
func (c *Client) waitForLeaseExpiry(fenceTime time.Time) {
	scheduler := c.Router.GetScheduler()
	delay := ownership.FenceDelay - max(scheduler.Now().Sub(fenceTime), 0)
	if delay <= 0 {
		return
	}
	c.reportWait("the leases of the lost nodes expire in %s", delay.Round(time.Second))
	c.sleepOutsideDeadline(delay)
}

// sleepOutsideDeadline postpones Deadline by delay, since every repetition of a command would otherwise time out too.
func (c *Client) sleepOutsideDeadline(delay time.Duration) {
	if c.Router.GetScheduler().Sleep(delay); !c.Deadline.IsZero() {
		c.Deadline = c.Deadline.Add(delay)
	}
}

// runUntilError is sched.RunParallel, except that it starts no call after a failure.
func (c Client) runUntilError(count int, run func(index int) error) error {
	var hasFailed atomic.Bool
	return sched.RunParallel(c.Router.GetScheduler(), count, rangeConcurrency, func(index int) (err error) {
		if !hasFailed.Load() {
			err = run(index)
			hasFailed.CompareAndSwap(false, err != nil)
		}
		return err
	})
}

// loadEntries sends request, with each of entries, to all ranges that overlap the entry.
func (c Client) loadEntries(request loadRequest, entries []recoverypoint.Entry) error {
	return c.callForEntries(loadEntry, "load", request, entries)
}

// callForEntries calls method, which returns the span that it has covered, in each range that overlaps an entry.
func (c Client) callForEntries(
	method kv.Method[loadRequest, keyspace.Span], action string, request loadRequest, entries []recoverypoint.Entry,
) error {
	return c.runUntilError(len(entries), func(index int) error {
		rest := request
		rest.Choices = c.Choices
		for rest.Entry = entries[index]; ; {
			loaded, err := router.CallRange(c.Router, method, rest.Entry.Span.Start, rest, c.Deadline)
			if err != nil {
				return fmt.Errorf("%s span %s: %w", action, rest.Entry.Span, err)
			}
			if loaded.End == rest.Entry.Span.End {
				return nil
			}
			rest.Entry = rest.Entry.ClipToSpan(keyspace.Span{Start: loaded.End})
		}
	})
}

// findCompleteUntil returns the earliest CompleteUntil of the entries that are not missing, and the others' spans.
func findCompleteUntil(point system.RecoveryPoint, entries []recoverypoint.Entry) (_ int64, missing []keyspace.Span) {
	earliest := point.Time
	for _, entry := range entries {
		if entry.IsMissing() {
			missing = append(missing, entry.Span)
		} else {
			earliest = min(earliest, entry.CompleteUntil)
		}
	}
	return earliest, missing
}
