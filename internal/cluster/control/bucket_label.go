package control

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	labelTimeout       = 10 * time.Second
	labelRetryInterval = 2 * time.Second
	// labelUploadTimeout is that of other uploads, since it includes the witnesses' votes.
	labelUploadTimeout = time.Minute
	// labelAttemptsPerLogLine repeats the error about once a minute for a wrong bucket.
	labelAttemptsPerLogLine = 30
)

// watchBucket also ends the report of an absent label on a node that has nothing to upload.
func (s *service) watchBucket() {
	for {
		s.confirmBucket()
		for !s.Objects.IsLabelAbsent() {
			s.Scheduler.Sleep(labelRetryInterval)
		}
	}
}

// confirmBucket returns once this node's bucket has the cluster's label. Uploads check the label too;
// this task creates it in a new cluster, and lets status report a wrong bucket before the first upload.
func (s *service) confirmBucket() {
	var candidate system.Token
	for i := range candidate {
		candidate[i] = byte(s.Scheduler.Random().Uint32())
	}
	for attempt := 0; ; attempt++ {
		err := s.ensureBucketLabel(candidate, s.Scheduler.Now().Add(labelUploadTimeout))
		if err == nil {
			err = s.Objects.CheckLabel(objstore.PriorityCollection, s.Scheduler.Now().Add(labelTimeout))
		}
		if err == nil {
			return
		}
		if attempt%labelAttemptsPerLogLine == 0 {
			s.Logger.Warn("cannot confirm that the bucket is the cluster's; retrying", "error", err)
		}
		s.Scheduler.Sleep(labelRetryInterval)
	}
}

// ensureBucketLabel proposes candidate unless the cluster has a label. The object is stored first, so the label of the system state always exists.
func (s *service) ensureBucketLabel(candidate system.Token, deadline time.Time) error {
	if s.Host.GetSystemState().GetBucketLabelName() != "" {
		return nil
	}
	name := system.FormatBucketLabelName(s.ClusterID, candidate)
	if err := s.Objects.PutVerified(objstore.PriorityCollection, name, candidate[:], deadline); err != nil {
		return err
	}
	state, err := router.CallRange(s.Router, setBucketLabel, keyspace.SystemKey, candidate, deadline)
	if err == nil {
		s.Host.SetSystemState(state)
	}
	return err
}
