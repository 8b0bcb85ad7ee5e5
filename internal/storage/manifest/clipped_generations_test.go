package manifest

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

// After the clip, no key of the input has the table's OldestGeneration.
func TestRewriteOfClippedReferenceKeepsRaisedGenerations(t *testing.T) {
	joined := Reference{Span: keyspace.Span{Start: "a", End: "g"}}
	joined.SetOldestGenerations([]Run{{
		{Span: keyspace.Span{Start: "a", End: "c"}, Table: Table{OldestGeneration: 2}},
		{Span: keyspace.Span{Start: "c", End: "e"}, Table: Table{OldestGeneration: 5}},
		{Span: keyspace.Span{Start: "e", End: "g"}, Table: Table{OldestGeneration: 8}},
	}}, 20)
	span := keyspace.Span{Start: "c", End: "g"}
	for newestExcluded, expected := range map[keyspace.Generation]string{1: "2222", 3: "4444", 6: "5577", 20: "5588"} {
		rewritten := Reference{Span: span}
		rewritten.SetOldestGenerations([]Run{Run{joined}.Clip(span)}, newestExcluded)
		for index, key := range []byte("cdef") {
			if oldest := rewritten.GetOldestGenerations().Find([]byte{key}); oldest != deletion.Number(expected[index]-'0') {
				t.Errorf("newestExcluded %d: key %c has generation %d, expected %c", newestExcluded, key, oldest, expected[index])
			}
		}
	}
}
