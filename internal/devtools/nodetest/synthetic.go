package nodetest

import (
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const (
	syntheticTableSize = 64 << 20
	// The sizes of a meter reading in a cold table, and of its share of the table's metadata, in hundredths of a byte.
	syntheticEntrySize, syntheticMetadataSize = 7470, 170
)

// syntheticRunWeights is the shape that size-tiered compaction gives a manifest, oldest run first.
var syntheticRunWeights = []int64{125, 125, 125, 25, 25, 25, 5, 5, 5, 1, 1, 1}

// AddSyntheticColdData commits about byteCount bytes of references in every user range, each to an object of its own, and returns those objects.
// They are not in the bucket, so the cluster needs DisableCompaction and warm_replicas=false, and must not read cold data.
// The ranges must hold no data that awaits upload.
func (c *Cluster) AddSyntheticColdData(byteCount int64) (objects []objstore.ObjectInfo) {
	c.t.Helper()
	// A leader that status reports may not have applied an entry of its term yet, and would be skipped.
	c.Sleep(100 * time.Millisecond)
	var totalWeight int64
	for _, weight := range syntheticRunWeights {
		totalWeight += weight
	}
	c.RequireNoError(sched.RunParallel(c.Process, len(c.Nodes), len(c.Nodes), func(index int) error {
		host := c.Nodes[index].GetHost()
		replicas := host.ListNonFollowers()
		return sched.RunParallel(c.Process, len(replicas), len(replicas), func(index int) error {
			state, system := replicas[index].State, host.GetSystemState()
			if !replicas[index].IsLeader || state.System != nil {
				return nil
			}
			for _, weight := range syntheticRunWeights {
				run := c.newSyntheticRun(state.Descriptor.Span, byteCount*weight/totalWeight, system.GCEpoch)
				for i := range run {
					objects = append(objects, objstore.ObjectInfo{Name: run[i].Table.Object.GetName(system.ClusterID), Size: run[i].Bytes})
				}
				var err error
				if state, err = c.commitRun(host, state, run); err != nil {
					return err
				}
			}
			return nil
		})
	}))
	return objects
}

func (c *Cluster) newSyntheticRun(span keyspace.Span, byteCount int64, epoch keyspace.GCEpoch) manifest.Run {
	run := make(manifest.Run, (byteCount+syntheticTableSize-1)/syntheticTableSize)
	getBoundary := func(index int) keyspace.Key {
		return span.Start + keyspace.Key(fmt.Sprintf("h/%08d/120000", index*1e7/len(run)))
	}
	size := byteCount / int64(len(run))
	for i := range run {
		entryCount := 100 * size / syntheticEntrySize
		info := table.Info{Size: size, MetadataSize: entryCount * syntheticMetadataSize / 100, Checksum: c.Random().Uint32(), EntryCount: entryCount}
		info.RootSize = uint32(info.MetadataSize)
		run[i] = manifest.Reference{
			Table: manifest.Table{Object: manifest.NewObjectID(epoch, c.Random()), ObjectSize: size, Info: info},
			Span:  keyspace.Span{Start: getBoundary(i), End: getBoundary(i + 1)}, Bytes: size,
		}
	}
	return run
}

// commitRun seals the open generation and commits run as its upload.
func (c *Cluster) commitRun(host nodeapi.Host, state *rangestate.State, run manifest.Run) (*rangestate.State, error) {
	id := state.Descriptor.ID
	sealed, err := host.Propose(id, &rangestate.Command{Seal: &rangestate.Seal{Generation: state.OpenGeneration}}).Wait(c.GetDeadline())
	if err != nil {
		return nil, fmt.Errorf("seal range %d: %w", id, err)
	}
	upload := &rangestate.CommitUpload{Epoch: state.Descriptor.Epoch, Pairs: sealed.State.Pending, Run: run}
	uploaded, err := host.Propose(id, &rangestate.Command{CommitUpload: upload}).Wait(c.GetDeadline())
	if err != nil {
		return nil, fmt.Errorf("commit a synthetic run in range %d: %w", id, err)
	}
	return uploaded.State, nil
}
