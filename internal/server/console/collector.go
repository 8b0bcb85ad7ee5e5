package console

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/telemetry"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

const (
	// minRefreshInterval bounds the load on the cluster, however many browsers watch. It is a little below the page's polling interval.
	minRefreshInterval = 4 * time.Second
	// maxConcurrentFetchCount bounds the memory of a first refresh, in which each node sends its whole history.
	maxConcurrentFetchCount = 32
	// settleTime lets every node close an interval before the page shows its sum.
	settleTime = 500 * time.Millisecond
	// maxChangeCount applies to each kind, so that a bulk split does not hide the moves.
	maxChangeCount = 100
)

// snapshot is the immutable result of one refresh.
type snapshot struct {
	overview overviewJSON
	ranges   []admin.RangeInfo
	changes  []nodeapi.RangeChange
}

// clusterSample is the sum of the samples of nodeCount nodes.
type clusterSample struct {
	telemetry.Sample
	nodeCount int
}

// isPartial reports whether a member's sample is missing, as after its failure or restart.
func (s *clusterSample) isPartial() bool { return s.nodeCount < s.MemberCount }

// collector refreshes on demand, so a cluster whose page nobody has open does no work for it.
type collector struct {
	source Source

	// mutex is held during a refresh, which concurrent requests then share.
	mutex       sync.Mutex
	refreshedAt time.Time
	latest      *snapshot
	err         error
	cursors     map[keyspace.NodeID]telemetry.ActivityRequest
	samples     map[telemetry.IntervalIndex]*clusterSample
	changes     []nodeapi.RangeChange
	// latestStartTime is the highest telemetry.Activity.StartTime.
	latestStartTime int64
}

func newCollector(source Source) *collector {
	return &collector{
		source:  source,
		cursors: map[keyspace.NodeID]telemetry.ActivityRequest{},
		samples: map[telemetry.IntervalIndex]*clusterSample{},
	}
}

func (c *collector) getSnapshot() (*snapshot, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.refreshedAt) >= minRefreshInterval {
		c.latest, c.err = c.collectSnapshot()
		c.refreshedAt = time.Now()
	}
	return c.latest, c.err
}

func (c *collector) collectSnapshot() (*snapshot, error) {
	status, err := c.source.GetStatus()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	hasAllNodes := c.fetchActivity(status.Nodes)
	openIndex := telemetry.FindInterval(now.Add(-settleTime))
	maps.DeleteFunc(c.samples, func(index telemetry.IntervalIndex, _ *clusterSample) bool {
		return index < openIndex-telemetry.HistoryLength || index > openIndex+telemetry.HistoryLength
	})
	var history []*clusterSample
	for _, index := range slices.Sorted(maps.Keys(c.samples)) {
		if index < openIndex {
			history = append(history, c.samples[index])
		}
	}
	c.trimChanges()
	overview := newOverviewJSON(now, status, history)
	overview.ChangesSince, overview.IsChangeListPartial = c.latestStartTime, !hasAllNodes
	return &snapshot{overview: overview, ranges: status.Ranges, changes: slices.Clone(c.changes)}, nil
}

// fetchActivity adds what is new on each live node. A node that does not answer keeps its cursor, so a later refresh fills the gap.
// It reports whether every node answered with its start time.
func (c *collector) fetchActivity(nodes []admin.NodeInfo) bool {
	var mergeMutex sync.Mutex
	var answerCount int
	cursors := maps.Clone(c.cursors)
	_ = sched.RunParallel(sched.NewReal(), len(nodes), maxConcurrentFetchCount, func(i int) error {
		if !nodes[i].IsLive {
			return nil
		}
		activity, err := c.source.GetActivity(nodes[i].ID, cursors[nodes[i].ID])
		if err == nil {
			mergeMutex.Lock()
			defer mergeMutex.Unlock()
			c.mergeActivity(nodes[i].ID, &activity)
			if activity.StartTime != 0 {
				answerCount++
			}
		}
		return nil
	})
	return answerCount == len(nodes)
}

func (c *collector) mergeActivity(nodeID keyspace.NodeID, activity *telemetry.Activity) {
	cursor := c.cursors[nodeID]
	c.latestStartTime = max(c.latestStartTime, activity.StartTime)
	for i := range activity.Samples {
		sample := &activity.Samples[i]
		if c.samples[sample.Index] == nil {
			c.samples[sample.Index] = &clusterSample{Sample: telemetry.Sample{Index: sample.Index}}
		}
		c.samples[sample.Index].AddSample(sample)
		c.samples[sample.Index].nodeCount++
		cursor.AfterInterval = sample.Index
	}
	for _, change := range activity.Changes {
		c.changes, cursor.AfterChange = append(c.changes, change), change.DeduplicationTime
	}
	c.cursors[nodeID] = cursor
}

// trimChanges keeps the newest changes of each kind, newest first.
func (c *collector) trimChanges() {
	slices.SortStableFunc(c.changes, func(a, b nodeapi.RangeChange) int { return cmp.Compare(b.DeduplicationTime, a.DeduplicationTime) })
	var kept []nodeapi.RangeChange
	counts := map[nodeapi.ChangeKind]int{}
	for _, change := range c.changes {
		if counts[change.Kind]++; counts[change.Kind] <= maxChangeCount {
			kept = append(kept, change)
		}
	}
	c.changes = kept
}
