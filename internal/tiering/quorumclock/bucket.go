package quorumclock

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const (
	// labelPollInterval is short, since a new cluster's first upload follows its label and needs the time.
	labelPollInterval = 50 * time.Millisecond
	bucketTimeout     = 30 * time.Second
	// recheckInterval lets a correction of the bucket's clock end a disagreement.
	recheckInterval = time.Minute
	// serverTimeResolution is that of an HTTP date.
	serverTimeResolution = time.Second
)

// compareWithBucket measures how far the node's clock is from the bucket's, until they agree.
// That is the only evidence against a majority that starts with the same wrong time.
func (c *Clock) compareWithBucket() {
	s := c.services
	for interval := labelPollInterval; ; s.Scheduler.Sleep(interval) {
		name := s.Host.GetSystemState().GetBucketLabelName()
		if name == "" {
			continue
		}
		sentAt := s.Scheduler.Now()
		attributes, err := s.Objects.GetAttributes(objstore.PriorityCollection, name, sentAt.Add(bucketTimeout))
		if err != nil {
			interval = time.Second
			continue
		}
		var correction time.Duration
		if !attributes.ServerTime.IsZero() {
			// The least change that fits a response at any instant of the call.
			serverTime := attributes.ServerTime.UnixNano()
			lead := c.getUnsteppedTime(sentAt) - serverTime - int64(serverTimeResolution)
			correction = time.Duration(max(serverTime-c.getUnsteppedTime(s.Scheduler.Now()), 0) - max(lead, 0))
		}
		if c.bucketCorrection.Store(&correction); correction == 0 {
			return
		} else if correction.Abs() > MaxError {
			s.Logger.Warn("the bucket's clock differs from this node's at its start; keys do not expire", "difference", correction)
		}
		interval = recheckInterval
	}
}
