package admin

import (
	"fmt"
	"time"
)

// minStalePointAge keeps a short gc_interval from turning one slow cycle into a problem.
const minStalePointAge = time.Hour

// MeasureRecoveryPoint returns the ages of the newest recovery point and of the oldest write that it may lack.
func (s *Status) MeasureRecoveryPoint() (age, lossWindow time.Duration, hasPoint bool) {
	point, hasPoint := s.State.Recovery.GetNewestPoint()
	getAge := func(unixTime int64) time.Duration {
		return max(0, s.Time.Sub(time.Unix(0, unixTime))).Round(time.Second)
	}
	return getAge(point.Time), getAge(point.CompleteUntil), hasPoint
}

// DescribeRecoveryPoint returns the text form of MeasureRecoveryPoint.
func (s *Status) DescribeRecoveryPoint() string {
	age, lossWindow, hasPoint := s.MeasureRecoveryPoint()
	if !hasPoint {
		return "none; a loss of all disks would cost all data"
	}
	if point, _ := s.State.Recovery.GetNewestPoint(); point.CompleteUntil == 0 {
		return fmt.Sprintf("%s old; it lacks the keys of ranges that did not answer", age)
	}
	lossWindow = max(lossWindow, time.Second)
	// Without a backlog, the cluster is idle or has uploaded its writes since the point.
	if s.PendingBytes == 0 {
		return fmt.Sprintf("%s old; a loss of all disks would cost the writes, if any, of the last %s", age, lossWindow)
	}
	return fmt.Sprintf("%s old; a loss of all disks would cost writes of the last %s, including the upload backlog", age, lossWindow)
}

func (s *Status) checkRecoveryPoints(problems *problemList) {
	values := &s.State.Settings
	age, _, hasPoint := s.MeasureRecoveryPoint()
	if hasPoint && age > max(minStalePointAge, 3*values.GCInterval+values.GCGrace) {
		problems.addProblem("recovery_point_stale", SeverityWarning, "Recovery point: "+s.DescribeRecoveryPoint()+".",
			"Run `tierkv gc run` to see the error. No point is published during gc_paused.")
	}
	if s.State.PinnedEpoch != 0 {
		problems.addProblem("objects_pinned", SeverityNotice, "The cluster has moved, or its machines have rebooted, so it deletes no object from before that.",
			"Run `tierkv gc unpin` unless this is a copy whose original still needs its data.")
	}
	if s.State.Retention.IsPaused {
		problems.addProblem("retention_paused", SeverityNotice, "The paused retention rules remove nothing.",
			"Check `tierkv retention resume --dry-run`, and then run `tierkv retention resume`.")
	}
	if pin := s.State.Recovery.Pin; pin.IsActive() && !s.State.Restore.IsRecovery {
		summary := fmt.Sprintf("A recovery has pinned point %d.", pin.PointID)
		if pin.PointID == 0 {
			summary = fmt.Sprintf("A recovery may still change span %s.", pin.UnfencedSpan)
		}
		problems.addProblem("recovery_in_progress", SeverityNotice, summary,
			"If `tierkv recover` has stopped, run it again, or run `tierkv recover abort`.")
	}
}
