package bench

import "sort"

// meterSet holds the meters that report through one load machine, and numbers them from zero in ascending order.
type meterSet interface {
	// countOwned returns how many of the meters below end are in the set.
	countOwned(end uint32) uint32
	getGlobalIndex(localIndex uint32) uint32
	getLocalIndex(globalIndex uint32) uint32
	// getRelativeSize returns the set's part of the meters in [first, end), as a multiple of an equal part.
	getRelativeSize(first, end uint32) float64
}

// partitionMeters is the meterSet of the initial ranges that a client.PartitionMap assigns to one share.
type partitionMeters struct {
	intervals  []meterInterval
	shareCount uint32
}

type meterInterval struct{ first, end, firstLocalIndex uint32 }

// newPartitionMeters takes the partition of each initial range.
func newPartitionMeters(dataSet DataSet, partitions []int, share Share) *partitionMeters {
	set, count := &partitionMeters{shareCount: share.Count}, uint32(0)
	for rangeIndex, partition := range partitions {
		if partition == int(share.Index) {
			first, end := dataSet.getFirstMeter(rangeIndex), dataSet.getFirstMeter(rangeIndex+1)
			set.intervals = append(set.intervals, meterInterval{first, end, count})
			count += end - first
		}
	}
	return set
}

func (s *partitionMeters) countOwned(end uint32) uint32 {
	count := sort.Search(len(s.intervals), func(i int) bool { return s.intervals[i].first >= end })
	if count == 0 {
		return 0
	}
	last := s.intervals[count-1]
	return last.firstLocalIndex + min(end, last.end) - last.first
}

func (s *partitionMeters) getGlobalIndex(localIndex uint32) uint32 {
	count := sort.Search(len(s.intervals), func(i int) bool { return s.intervals[i].firstLocalIndex > localIndex })
	return s.intervals[count-1].first + localIndex - s.intervals[count-1].firstLocalIndex
}

func (s *partitionMeters) getLocalIndex(globalIndex uint32) uint32 { return s.countOwned(globalIndex) }

func (s *partitionMeters) getRelativeSize(first, end uint32) float64 {
	return float64(s.shareCount) * float64(s.countOwned(end)-s.countOwned(first)) / float64(end-first)
}
