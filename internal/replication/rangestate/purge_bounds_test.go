package rangestate

import (
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestPurgeHasShortBoundsThatContainTheDeletion(t *testing.T) {
	long, highest := keyspace.Key(strings.Repeat("p", 4000)), keyspace.Key(strings.Repeat("\xff", 4000))
	for index, span := range []keyspace.Span{
		keyspace.NewPrefixSpan(long), keyspace.NewPrefixSpan("p" + highest), {Start: "a", End: long}, {Start: long, End: "q"},
		{Start: long}, {Start: "a", End: highest}, {Start: long[:maxPurgeBoundSize], End: long[:maxPurgeBoundSize+1]},
	} {
		applyDeletion := func(shouldShorten bool) keyspace.Span {
			command := &DeleteRange{Span: span, IsNumbered: true, ShouldPurge: true, ShouldShortenPurge: shouldShorten}
			_, next := ApplyDeleteRange(&State{}, &Deduplicator{}, command)
			return next.Purges[0].Span
		}
		if purged := applyDeletion(true); !purged.ContainsSpan(span) || max(len(purged.Start), len(purged.End)) > maxPurgeBoundSize {
			t.Errorf("span %d has the purge %s", index, purged)
		}
		if applyDeletion(false) != span {
			t.Errorf("span %d: an entry without ShouldShortenPurge has changed its purge", index)
		}
	}
}
