package backup

import (
	"errors"
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/namedsnapshot"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
)

const (
	// minSnapshotTTL bounds how long the snapshot of an interrupted backup delays erasure. A longer copy fails only for
	// the objects that are collected before it reads them, and its next round gets more time.
	minSnapshotTTL = 15 * time.Minute
	// After maxSnapshotFailureCount failed attempts, a backup that is not one instant is better than none.
	maxSnapshotFailureCount = 3
	deleteAttemptCount      = 6
)

// errNoSnapshot makes Create read each range by itself.
var errNoSnapshot = errors.New("the cluster took no snapshot")

func (c *creator) newSnapshotClient(timeout time.Duration) snapshotapi.Client {
	return snapshotapi.NewClient(c.router, rangewalk.LimitDeadline(c.Deadline, c.scheduler.Now().Add(timeout)))
}

// copyInstant returns the ranges of one temporary snapshot, whose objects it has copied.
// If one of those has gone, it takes another snapshot, and copies only the objects that are new.
func (c *creator) copyInstant() ([]Range, error) {
	if c.summary.HasUnconfirmedSettings {
		return nil, fmt.Errorf("%w: the system range has no quorum", errNoSnapshot)
	}
	for ttl := minSnapshotTTL; ; {
		c.roundCount++
		startTime := c.scheduler.Now()
		ranges, isComplete, err := c.copySnapshot(snapshotapi.CreateOptions{
			Name: fmt.Sprintf("backup-%s-%d", c.summary.ID, c.roundCount), TTL: ttl, IsTemporary: true,
		})
		if err != nil || isComplete {
			return ranges, err
		}
		ttl = max(ttl, 2*c.scheduler.Now().Sub(startTime))
	}
}

func (c *creator) copySnapshot(options snapshotapi.CreateOptions) (_ []Range, isComplete bool, _ error) {
	defer c.deleteSnapshot(options)
	handle, err := c.createSnapshot(options)
	if err != nil {
		return nil, false, fmt.Errorf("%w: %w", errNoSnapshot, err)
	}
	ranges := make([]Range, handle.Descriptor.RangeCount)
	c.beginPhase("reading manifests", len(ranges), 0)
	err = runUntilError(c.scheduler, len(ranges), rangeConcurrency, func(index int) error {
		request := snapshotapi.RangeRequest{Snapshot: handle.GetReference(), RangeIndex: index}
		exported, err := router.CallNode(c.router, namedsnapshot.ReadRangeMethod, 0, request, c.Deadline)
		ranges[index] = Range(exported)
		c.recordStep(0)
		return err
	})
	if kv.GetStatus(err) == kv.StatusInvalid {
		if _, openErr := c.newSnapshotClient(probeTimeout).OpenSnapshot(options.Name); kv.GetStatus(openErr) == kv.StatusInvalid {
			return nil, false, nil
		}
	}
	if err != nil {
		return nil, false, fmt.Errorf("%w: read its manifests: %w", errNoSnapshot, err)
	}
	_, remaining, err := c.copyRanges(ranges)
	if isComplete = err == nil && len(remaining) == 0; isComplete {
		c.summary.SnapshotTime = time.Unix(0, handle.Descriptor.CreateTime).UTC()
	}
	return ranges, isComplete, err
}

// deleteSnapshot outlasts a short outage of the system range. A snapshot that stays delays erasure until it expires.
func (c *creator) deleteSnapshot(options snapshotapi.CreateOptions) {
	var err error
	for range deleteAttemptCount {
		if err = c.newSnapshotClient(probeTimeout).DeleteSnapshot(options.Name); err == nil || kv.GetStatus(err) == kv.StatusNotFound {
			return
		}
		c.scheduler.Sleep(time.Second)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.SnapshotNotice = fmt.Sprintf("The temporary snapshot may remain for %s (%v). `tierkv snapshot delete %s` removes it.", options.TTL, err, options.Name)
}

// createSnapshot waits for a slow upload, but not for a range without a quorum.
func (c *creator) createSnapshot(options snapshotapi.CreateOptions) (snapshotapi.Handle, error) {
	c.beginPhase("taking a snapshot", 0, 0)
	// An attempt outlasts its call, and no other snapshot has the name.
	for timeout, failureCount := quorumTimeout, 0; ; timeout *= 2 {
		_, createErr := c.newSnapshotClient(timeout).CreateSnapshot(options, func(string) (shouldRepeat bool) {
			failureCount++
			return failureCount < maxSnapshotFailureCount
		})
		handle, err := c.newSnapshotClient(probeTimeout).OpenSnapshot(options.Name)
		if kv.GetStatus(err) != kv.StatusInvalid {
			return handle, err
		} else if createErr != nil && !c.isUnavailable(createErr) {
			return handle, createErr
		}
	}
}
