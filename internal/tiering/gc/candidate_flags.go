package gc

import (
	"math/bits"
	"slices"
	"sync/atomic"
)

// candidateFlags has a flag for each fingerprint of the unreferenced objects. At 2.5 PB, the kept points look up
// 900 million fingerprints, of which a few percent are present.
type candidateFlags struct {
	// fingerprints is sorted, and flags parallel to it.
	fingerprints []fingerprint
	flags        []atomic.Bool
	// isPresent has a bit for each value of fingerprint>>shift, and rejects most absent fingerprints in one load.
	isPresent []uint64
	// firstIndexes has, for each word of isPresent, the index of its first fingerprint.
	firstIndexes []uint32
	shift        int
}

func newCandidateFlags(candidates []listedObject) *candidateFlags {
	// There are 16 to 32 bits for each candidate.
	bitCountLog := max(bits.Len(uint(len(candidates)))+4, 6)
	wordCount := 1 << (bitCountLog - 6)
	f := &candidateFlags{
		fingerprints: make([]fingerprint, len(candidates)), flags: make([]atomic.Bool, len(candidates)),
		isPresent: make([]uint64, wordCount), firstIndexes: make([]uint32, wordCount), shift: 64 - bitCountLog,
	}
	for index, candidate := range candidates {
		f.fingerprints[index] = candidate.id.GetFingerprint()
	}
	slices.Sort(f.fingerprints)
	for index, present := range slices.Backward(f.fingerprints) {
		bit := present >> f.shift
		f.isPresent[bit/64] |= 1 << (bit % 64)
		f.firstIndexes[bit/64] = uint32(index)
	}
	return f
}

// findFlag returns nil if no candidate has the fingerprint.
func (f *candidateFlags) findFlag(target fingerprint) *atomic.Bool {
	bit := target >> f.shift
	if f.isPresent[bit/64]&(1<<(bit%64)) == 0 {
		return nil
	}
	for index := int(f.firstIndexes[bit/64]); index < len(f.fingerprints) && f.fingerprints[index] <= target; index++ {
		if f.fingerprints[index] == target {
			return &f.flags[index]
		}
	}
	return nil
}
