package admin

import (
	"fmt"
	"time"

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
	if maxDelay > 0 {
		problems.addProblem("retention_delayed", SeverityNotice,
			fmt.Sprintf("Retention is delayed by up to %s: the date advanced that much while the cluster was down.", maxDelay),
			"If the date is right, check `tierkv retention resume --dry-run`, and then run `tierkv retention resume`.")
	}
}
