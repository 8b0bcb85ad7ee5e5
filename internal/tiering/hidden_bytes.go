package tiering

import (
	"maps"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// A few tombstones or small values can hide most of a range's bytes. No count in the manifest shows that, so samples must.
const (
	// A range is compacted if minHiddenSampleCount of maxSampleCount samples are hidden. Sampling ends early if none of
	// the first minSampleCount is, which is the usual cost.
	minSampleCount       = 8
	maxSampleCount       = 32
	minHiddenSampleCount = 13
	// A run's entries can hide far more than their own size if an older run's mean entry is minShrinkFactor times as large.
	minShrinkFactor = 4
)

// hidingState is what a sample depends on.
type hidingState struct {
	// oldestObject changes with each compaction of all runs.
	oldestObject manifest.ObjectID
	// suspectCount counts the tombstones and the small entries above the oldest run.
	suspectCount int64
}

type hidingSample struct {
	hidingState
	isMostlyHidden bool
	// sampledPoll and seenPoll are the numbers of the polls that last sampled the range, and that last saw it.
	sampledPoll, seenPoll int
}

// hiddenByteSampler samples at most one range per poll of the compactor.
type hiddenByteSampler struct {
	mutex      sync.Mutex
	samples    map[keyspace.RangeID]*hidingSample
	pollCount  int
	isSampling bool
}

func getHidingState(m manifest.Manifest) (state hidingState) {
	var largestMeanSize int64
	for index := len(m.Runs) - 1; index >= 0; index-- {
		var size, entryCount, tombstoneCount int64
		for i := range m.Runs[index] {
			t := &m.Runs[index][i].Table
			size, entryCount, tombstoneCount = size+t.Info.Size, entryCount+t.Info.EntryCount, tombstoneCount+t.TombstoneCount
		}
		switch meanSize := size / max(entryCount, 1); {
		case index == len(m.Runs)-1:
			state.oldestObject, largestMeanSize = m.Runs[index][0].Table.Object, meanSize
		case meanSize*minShrinkFactor <= largestMeanSize:
			state.suspectCount += entryCount
		default:
			state.suspectCount, largestMeanSize = state.suspectCount+tombstoneCount, max(largestMeanSize, meanSize)
		}
	}
	return state
}

// findMostlyHidden returns the leaders' ranges that a compaction of all runs would shrink by about half or more.
// It starts to sample the range that has waited longest since its state changed, and never blocks.
func (h *hiddenByteSampler) findMostlyHidden(s *service, leaders []nodeapi.ReplicaStatus) (isMostlyHidden map[keyspace.RangeID]bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pollCount++
	isMostlyHidden = map[keyspace.RangeID]bool{}
	var next *hidingSample
	var nextManifest manifest.Manifest
	for i := range leaders {
		m, rangeID := leaders[i].State.Manifest, leaders[i].State.Descriptor.ID
		if len(m.Runs) < 2 || m.GetBytes() < s.options.ObjectSize/8 {
			continue
		}
		state := getHidingState(m)
		if state.suspectCount == 0 {
			continue
		}
		sample := h.samples[rangeID]
		if sample == nil {
			sample = new(hidingSample)
			h.samples[rangeID] = sample
		}
		if sample.seenPoll = h.pollCount; sample.isMostlyHidden && sample.oldestObject == state.oldestObject {
			isMostlyHidden[rangeID] = true
		} else if sample.hidingState != state && (next == nil || sample.sampledPoll < next.sampledPoll) {
			next, nextManifest = sample, m
		}
	}
	maps.DeleteFunc(h.samples, func(_ keyspace.RangeID, sample *hidingSample) bool { return sample.seenPoll != h.pollCount })
	if next != nil && !h.isSampling && !s.Objects.IsUnavailable() {
		h.isSampling, next.sampledPoll = true, h.pollCount
		s.Scheduler.Go(func() { h.updateSample(s, next, nextManifest) })
	}
	return isMostlyHidden
}

// updateSample leaves sample as it is after an error, so that the range gets another turn. Reads and the collector report damage.
func (h *hiddenByteSampler) updateSample(s *service, sample *hidingSample, m manifest.Manifest) {
	hiddenCount, deadline := 0, s.getTransferDeadline()
	var err error
	for count := 0; err == nil && hiddenCount < minHiddenSampleCount && count < maxSampleCount && (hiddenCount > 0 || count < minSampleCount); count++ {
		var isHidden bool
		if isHidden, err = s.reader.SampleHiddenByte(m, deadline); isHidden {
			hiddenCount++
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isSampling = false; err == nil {
		sample.hidingState, sample.isMostlyHidden = getHidingState(m), hiddenCount == minHiddenSampleCount
	}
}
