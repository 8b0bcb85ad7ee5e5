package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const (
	clusterSampleInterval = 5 * time.Second

	metricRaftPeers       = "tierkv_raft_peers"
	metricOpenDescriptors = "process_open_fds"
)

// ClusterSample describes the nodes over the few seconds before Second.
type ClusterSample struct {
	Second            float64 `json:"second"`
	NodeCount         int     `json:"nodes"`
	ObjectRequestRate float64 `json:"object_requests_per_second"`
	MedianNodeCores   float64 `json:"median_node_cores"`
	MaxNodeCores      float64 `json:"max_node_cores"`
	// SystemLeader is zero while the system range has none. Its cores include the user ranges on that node.
	SystemLeader      keyspace.NodeID `json:"system_leader"`
	SystemLeaderCores float64         `json:"system_leader_cores"`
	MaxRaftPeerCount  int64           `json:"max_raft_peers"`
	// The descriptors are a node's connections and its open files.
	MedianDescriptorCount   int64 `json:"median_open_descriptors"`
	MaxDescriptorCount      int64 `json:"max_open_descriptors"`
	MaxBacklogBytes         int64 `json:"max_backlog_bytes"`
	SystemLeaderDescriptors int64 `json:"system_leader_open_descriptors"`
}

// String formats the sample for a progress line.
func (s ClusterSample) String() string {
	return fmt.Sprintf("%d nodes; cores: median %.2f, max %.2f, system leader (node %d) %.2f; %d Raft peers and %d descriptors at most; %.0f object requests/s; backlog %s",
		s.NodeCount, s.MedianNodeCores, s.MaxNodeCores, s.SystemLeader, s.SystemLeaderCores, s.MaxRaftPeerCount, s.MaxDescriptorCount, s.ObjectRequestRate, formatBytes(s.MaxBacklogBytes))
}

func summarizeSample(before, after ClusterMetrics, duration time.Duration, systemLeader keyspace.NodeID) ClusterSample {
	cores, descriptorCounts := map[keyspace.NodeID]float64{}, map[keyspace.NodeID]float64{}
	for nodeID, values := range after {
		cores[nodeID] = ClusterMetrics{nodeID: values}.getIncrease(before, metricCPUSeconds) / duration.Seconds()
		descriptorCounts[nodeID] = values[metricOpenDescriptors]
	}
	return ClusterSample{
		NodeCount:               len(after),
		ObjectRequestRate:       after.getIncrease(before, metricObjectRequests) / duration.Seconds(),
		MedianNodeCores:         getQuantile(cores, 0.5),
		MaxNodeCores:            getQuantile(cores, 1),
		SystemLeader:            systemLeader,
		SystemLeaderCores:       cores[systemLeader],
		MaxRaftPeerCount:        after.getMaximum(metricRaftPeers),
		MedianDescriptorCount:   int64(getQuantile(descriptorCounts, 0.5)),
		MaxDescriptorCount:      int64(getQuantile(descriptorCounts, 1)),
		MaxBacklogBytes:         after.getMaximum(metricBacklogBytes),
		SystemLeaderDescriptors: int64(descriptorCounts[systemLeader]),
	}
}

func getQuantile(values map[keyspace.NodeID]float64, quantile float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(maps.Values(values))[int(quantile*float64(len(values)-1))]
}

// observeCluster changes boundaries and samples the nodes until the schedule ends.
func (r *scheduledRun) observeCluster(ctx context.Context) {
	boundaries := startBoundaryChanges(ctx, r.load)
	defer boundaries.stopAndWait()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { r.changeEveningBoundaries(ctx, boundaries) })
	tasks.Go(func() { r.countBoundaryChanges(ctx, boundaries) })

	previous, previousTime := r.store.GetMetrics(ctx), time.Duration(0)
	for index := range r.schedule {
		phase, end := &r.recording.Phases[index], r.schedule.getStart(index+1)
		// latest keeps the last answer of each node, so that one that goes down still counts.
		latest := ClusterMetrics{}
		first, firstTime := previous, previousTime
		for isLast := false; !isLast; isLast = previousTime >= end {
			if sleepFor(ctx, min(previousTime+clusterSampleInterval, end)-r.getElapsed()) != nil {
				return
			}
			now := r.getElapsed()
			current := r.store.GetMetrics(ctx)
			sample := summarizeSample(previous, current, now-previousTime, r.store.GetSystemLeader(ctx))
			sample.Second = now.Round(100 * time.Millisecond).Seconds()
			phase.Samples = append(phase.Samples, sample)
			r.options.printProgress("%4.0f s: %v", sample.Second, sample)
			maps.Copy(latest, current)
			previous, previousTime = current, now
		}
		phase.Servers = summarizeServers(first, latest, previousTime-firstTime)
	}
}

// countBoundaryChanges records the splits and merges that complete in each phase.
func (r *scheduledRun) countBoundaryChanges(ctx context.Context, boundaries *boundaryChanger) {
	for index := range r.schedule {
		_ = sleepFor(ctx, r.schedule.getStart(index+1)-r.getElapsed())
		phase := &r.recording.Phases[index]
		phase.SplitCount, phase.MergeCount = boundaries.splitCount.Swap(0), boundaries.mergeCount.Swap(0)
	}
}
