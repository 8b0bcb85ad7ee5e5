package admin

import (
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
)

// maxUnreportedDelay keeps a short restart from leaving a notice for the whole duration of a long rule.
const maxUnreportedDelay = 10 * time.Minute

func (s *Status) checkRetentionDelay(problems *problemList) {
	var maxDelay time.Duration
	for _, rule := range s.State.Retention.Rules {
		delay := s.State.Retention.GetDelay(rule.Duration, s.Time)
		if delay > min(maxUnreportedDelay, time.Duration(rule.Duration)/expiry.CheckCount) {
			maxDelay = max(maxDelay, delay)
		}
	}
	var durations []time.Duration
	if len(s.State.Feeds.Descriptors) > 0 {
		durations = append(durations, s.State.Settings.GetFeedRetention())
	}
	for _, snapshot := range s.State.Snapshots.Published {
		durations = append(durations, min(snapshot.GetLifetime(), s.Time.Sub(time.Unix(0, snapshot.CreateTime))))
	}
	for _, duration := range durations {
		if delay := s.State.Retention.GetDelay(expiry.Duration(max(duration, time.Second)), s.Time); delay > maxUnreportedDelay {
			maxDelay = max(maxDelay, delay)
		}
	}
	if maxDelay > 0 {
		problems.addProblem("retention_delayed", SeverityNotice,
			fmt.Sprintf("Retention is delayed by up to %s: the date advanced that much while the cluster was down.", maxDelay),
			"If the date is right, check `tierkv retention resume --dry-run`, and then run `tierkv retention resume`.")
	}
}

// checkOpenImports gives a warning instead of a notice if the cluster has retention rules, which an open import suspends.
func (s *Status) checkOpenImports(problems *problemList) {
	var rangeIDs []keyspace.RangeID
	for _, info := range s.Ranges {
		if info.hasOpenImport {
			rangeIDs = append(rangeIDs, info.Descriptor.ID)
		}
	}
	if len(rangeIDs) == 0 {
		return
	}
	severity := SeverityNotice
	if len(s.State.Retention.Rules) > 0 {
		severity = SeverityWarning
	}
	problems.addProblem("import_open", severity,
		"An import is open in "+formatIDs("range", rangeIDs)+": under its prefix no key expires, and tombstones accumulate.",
		"`tierkv import status` names the prefix. Complete it with `tierkv import run`, or end it with `tierkv import abort`.")
}
