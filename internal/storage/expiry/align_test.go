package expiry

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestAlignmentKeepsTheOrderOfEachKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	segments := Rules{{"", 50 * minDuration}, {"f", Forever}, {"p", 10 * minDuration}}.ListSegments()
	for range 300 {
		var m manifest.Manifest
		for range 8 {
			var run manifest.Run
			for start := 'a' + random.Int32N(4); start < 'z'; start += random.Int32N(3) {
				reference := manifest.Reference{Bytes: random.Int64(), Span: keyspace.Span{Start: keyspace.Key(start)}}
				start += 1 + random.Int32N(6)
				reference.Span.End, reference.WriteTimes.Newest = keyspace.Key(start), manifest.UnixTime(random.IntN(60))
				run = append(run, reference)
			}
			m = m.AddRun(run)
		}
		aligned := segments.AlignRuns(m)
		if err := aligned.Validate(keyspace.UserSpan); err != nil || segments.IsAligned(m) || !segments.IsAligned(aligned) {
			t.Fatalf("%+v became %+v with error %v, expected only the result to be aligned", m, aligned, err)
		}
		for key := []byte("a"); key[0] <= 'z'; key[0]++ {
			before, after := slices.Collect(m.FindReferences(key)), slices.Collect(aligned.FindReferences(key))
			if !slices.EqualFunc(before, after, func(a, b *manifest.Reference) bool { return *a == *b }) {
				t.Fatalf("the references of key %q changed", key)
			}
		}
	}
}
