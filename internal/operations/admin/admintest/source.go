package admintest

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/telemetry"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

// Each node of a Source serves these in every interval.
const (
	WritesPerSecond     = 1000
	ObjectPutsPerSecond = 1
)

// Source is a console.Source whose nodes each have a full history, a move and a later split.
type Source struct {
	Status *admin.Status
	// StatusCount and SampleCount count what the source has returned.
	StatusCount, SampleCount atomic.Int64
}

// GetStatus implements console.Source.
func (s *Source) GetStatus() (*admin.Status, error) {
	s.StatusCount.Add(1)
	return s.Status, nil
}

// GetActivity implements console.Source.
func (s *Source) GetActivity(nodeID keyspace.NodeID, request telemetry.ActivityRequest) (activity telemetry.Activity, _ error) {
	const seconds = uint64(telemetry.Interval / time.Second)
	now := time.Now()
	openIndex := telemetry.FindInterval(now)
	for index := max(request.AfterInterval+1, openIndex-telemetry.HistoryLength); index < openIndex; index++ {
		sample := telemetry.Sample{Index: index, BacklogShare: float64(index%90) / 200}
		sample.Latencies[telemetry.ClassWrite][6+index/30%3] = WritesPerSecond * seconds
		sample.Latencies[telemetry.ClassHotGet][3] = uint64(100+index%60) * seconds
		sample.Latencies[telemetry.ClassColdGet][12] = 10 * seconds
		sample.ObjectRequests[objstore.OperationPut], sample.ObjectRequests[objstore.OperationGet] = ObjectPutsPerSecond*seconds, 2*seconds
		activity.Samples = append(activity.Samples, sample)
	}
	s.SampleCount.Add(int64(len(activity.Samples)))
	if request.AfterChange == 0 {
		rangeID := keyspace.RangeID(nodeID + 1)
		activity.Changes = []nodeapi.RangeChange{
			{DeduplicationTime: kv.NewDeduplicationTime(now.Add(-time.Minute)), Kind: nodeapi.ChangeMove, RangeID: rangeID, Reason: "repair", Nodes: []keyspace.NodeID{1, 2, 3}, RemovedNodes: []keyspace.NodeID{101}},
			{DeduplicationTime: kv.NewDeduplicationTime(now), Kind: nodeapi.ChangeSplit, RangeID: rangeID, Reason: "size", Boundary: keyspace.Key(fmt.Sprintf("m/%05d/", nodeID))},
		}
	}
	return activity, nil
}
