package node

import (
	"errors"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
)

func (n *Node) startDegradationMonitor(m *member) {
	scheduler := n.environment.Scheduler
	failureLog := objstore.FailureLog{Client: m.objects, Logger: m.Logger}
	degradation.Start(m.ConnectMonitor(degradation.Options{
		Scheduler: scheduler, Logger: m.Logger, Metrics: n.metrics,
		TakeSample: func() degradation.Sample {
			sample := degradation.Sample{CPUTime: scheduler.GetCPUTimePerCore(), RequestCount: m.requests.CountCalls()}
			sample.BucketRequestCount, sample.BucketResponseCount = m.objects.CountExchanges()
			failureLog.LogChange()
			return sample
		},
		ProbeBucket: func(deadline time.Time) bool {
			_, err := n.environment.ObjectStore.GetAttributes(m.identity.ClusterID.String()+"/probe", deadline)
			return err == nil || errors.Is(err, objstore.ErrNotFound)
		},
	}))
}
