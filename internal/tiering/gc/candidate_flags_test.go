package gc

import (
	"math/rand/v2"
	"testing"

	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestEachCandidateHasItsOwnFlag(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 3, 1000, 70000} {
		candidates := make([]listedObject, count)
		for index := range candidates {
			candidates[index].id = manifest.NewObjectID(1, random)
		}
		flags := newCandidateFlags(candidates)
		for _, candidate := range candidates {
			if flags.findFlag(candidate.id.GetFingerprint()).Swap(true) {
				t.Fatalf("object %s shares its flag with another of %d", candidate.id, count)
			}
			if absent := candidate.id.GetFingerprint() ^ 1; flags.findFlag(absent) != nil {
				t.Fatalf("the absent fingerprint %x has a flag", absent)
			}
		}
	}
}
