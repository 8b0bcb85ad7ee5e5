package pipeline

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// KeySet holds single keys and spans. The zero value is empty, and a nil set stays empty.
type KeySet struct {
	keys  map[keyspace.Key]bool
	spans []keyspace.Span
}

func (k *KeySet) containsAnyKey(write *kv.Request) bool {
	if k == nil || len(k.keys)+len(k.spans) == 0 {
		return false
	}
	cursor := write.OpenMutations()
	for cursor.Next() {
		if k.keys[keyspace.Key(cursor.Key)] || slices.ContainsFunc(k.spans, func(span keyspace.Span) bool { return span.Contains(cursor.Key) }) {
			return true
		}
	}
	return false
}

func (k *KeySet) addKeys(write *kv.Request) {
	if k == nil {
		return
	} else if k.keys == nil {
		k.keys = map[keyspace.Key]bool{}
	}
	cursor := write.OpenMutations()
	for cursor.Next() {
		k.keys[keyspace.Key(cursor.Key)] = true
	}
}

// AddSpan adds all keys of span. The set must not be nil.
func (k *KeySet) AddSpan(span keyspace.Span) { k.spans = append(k.spans, span) }

// OverlapsSpan reports whether any key of span is in the set, which must not be nil.
func (k *KeySet) OverlapsSpan(span keyspace.Span) bool {
	for key := range k.keys {
		if span.ContainsKey(key) {
			return true
		}
	}
	return slices.ContainsFunc(k.spans, span.Overlaps)
}
