package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// ErrNoChange is wrapped by the error of a recovery that has reverted all its changes.
var ErrNoChange = errors.New("nothing was changed")

// RecoverSpan returns span to one of the cluster's own points. It is atomic only where one range of the point overlaps
// one current range. It may undo a write that runs concurrently, but none that starts after it has returned nil.
func (c Client) RecoverSpan(span keyspace.Span, pointID keyspace.GCEpoch) error {
	state, err := admin.GetSystemState(c.Router, c.Deadline)
	if err != nil {
		return err
	}
	if err := state.Restore.CheckInactive(); err != nil {
		return err
	}
	point, isKept := state.Recovery.FindPoint(pointID)
	if !isKept {
		return newUnknownPointError(state.ClusterID, pointID)
	}
	if err := checkPinReplaceable(state.Recovery.Pin, span); err != nil {
		return err
	}
	summary, err := c.readSummary(point)
	if err != nil {
		return err
	}
	entries := summary.ClipEntries(span)
	completeUntil, missing := findCompleteUntil(point, entries)
	if len(missing) > 0 {
		return fmt.Errorf("recovery point %d lacks span %s, whose range did not answer", pointID, missing[0])
	}
	c.reportLoss("Span %s returns to point %d of %s. Its writes and deletions since about %s will be lost.",
		span, pointID, FormatTime(point.Time), FormatTime(completeUntil))
	if err := c.checkOlderEntries(point, entries); err != nil {
		return err
	}
	checkEntries := func() error {
		c.reportObjectCheck(entries)
		if err := c.checkObjects(point, span, state.Recovery.Points); err != nil {
			return err
		}
		return c.callForEntries(checkEntry, "check", loadRequest{Point: point}, entries)
	}
	if c.IsDryRun {
		return checkEntries()
	}
	previousPin := state.Recovery.Pin
	span = span.Intersect(keyspace.UserSpan)
	pin := system.RecoveryPin{PointID: pointID, UnfencedSpan: span, LoadSpan: span}
	if state, err = c.replacePin(state, pin); err != nil {
		return err
	}
	if err := checkEntries(); slices.Contains([]kv.Status{kv.StatusFailed, kv.StatusInvalid, kv.StatusDenied}, kv.GetStatus(err)) {
		// Nothing was loaded, so only an earlier, interrupted command still needs a pin.
		if !previousPin.IsActive() {
			if releaseErr := c.releasePin(state); releaseErr != nil {
				return errors.Join(err, releaseErr)
			}
			return fmt.Errorf("%w; %w", err, ErrNoChange)
		}
		_, pinErr := c.replacePin(state, previousPin)
		return errors.Join(err, pinErr)
	} else if err != nil {
		return fmt.Errorf("%w; run the command again", err)
	}
	if err := c.loadEntries(loadRequest{Pin: state.Recovery.Pin, Point: point}, entries); err != nil {
		return fmt.Errorf("%w; a part of the span may be recovered, so run the command again", err)
	}
	return c.releasePin(state)
}

func newUnknownPointError(clusterID keyspace.ClusterID, pointID keyspace.GCEpoch) error {
	return kv.NewError(kv.StatusInvalid, "cluster %s has no recovery point %d; `tierkv recover list` shows the points",
		clusterID, pointID)
}
