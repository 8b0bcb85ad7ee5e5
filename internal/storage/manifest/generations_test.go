package manifest

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

func TestJoinedReferenceKeepsOldestGenerationOfEachKey(t *testing.T) {
	newReference := func(start, end keyspace.Key, oldest keyspace.Generation) Reference {
		return Reference{Span: keyspace.Span{Start: start, End: end}, Table: Table{OldestGeneration: oldest}}
	}
	inputs := []Run{{newReference("b", "f", 9)}, {newReference("a", "c", 2), newReference("e", "g", 4)}}
	for newestExcluded, expected := range map[keyspace.Generation]string{1: "222222", 2: "223333", 6: "227744", 20: "229944"} {
		joined := newReference("a", "g", 0)
		joined.SetOldestGenerations(inputs, newestExcluded)
		rewritten := newReference("a", "g", 0)
		rewritten.SetOldestGenerations([]Run{{joined}}, newestExcluded)
		for index, key := range []byte("abcdef") {
			for _, reference := range []Reference{joined, rewritten} {
				if oldest := reference.GetOldestGenerations().Find([]byte{key}); oldest != deletion.Number(expected[index]-'0') {
					t.Errorf("newestExcluded %d: key %c has generation %d, expected %c", newestExcluded, key, oldest, expected[index])
				}
			}
		}
		if isRaised := !joined.RaisedGenerations.IsZero(); isRaised != (newestExcluded > 1) {
			t.Errorf("newestExcluded %d: RaisedGenerations has %d spans", newestExcluded, joined.RaisedGenerations.CountSpans())
		}
	}
}
