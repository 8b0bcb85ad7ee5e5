package changefeed

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// fullGenerationChangeCount is a quarter of the 2^32 ordinals of a generation. The rest lasts for 53 minutes at a million
// writes per second to one range, and leaders check every stopScanInterval. It is a variable for tests.
var fullGenerationChangeCount uint32 = 1 << 30

// sealFullGenerations keeps the ordinals from overflowing, whatever upload_size and upload_age are.
func (s *service) sealFullGenerations() {
	replicas := s.Host.ListNonFollowers()
	defer nodeapi.StatusPool.ClearAndRecycle(replicas)
	for i := range replicas {
		state := replicas[i].State
		if state.Feeds == nil {
			continue
		}
		if generation, count := s.countOpenChanges(state.Descriptor.ID); count >= fullGenerationChangeCount {
			s.Host.Propose(state.Descriptor.ID, &rangestate.Command{Seal: &rangestate.Seal{Generation: generation}})
		}
	}
}

// countOpenChanges returns a range's open generation and its number of changes, or zeros unless the node leads the range.
func (s *service) countOpenChanges(rangeID keyspace.RangeID) (keyspace.Generation, uint32) {
	view, _, isLeader := s.replicas.AcquireLeaderView(rangeID)
	if !isLeader {
		return 0, 0
	}
	defer view.Release()
	generation := view.State.OpenGeneration
	count := engine.CountStoredChanges(view.Hot.GetReferences(), generation)
	for _, memtable := range view.ListMemtableChanges() {
		if memtable.GetGeneration() == generation {
			count = max(count, memtable.Interval.End)
		}
	}
	return generation, count
}
