package pipeline

import (
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// KeySet holds single keys and spans, each with the deadline of its write. The zero value is empty, and a nil set stays empty.
type KeySet struct {
	keys  map[keyspace.Key]time.Time
	spans map[keyspace.Span]time.Time
}

func (k *KeySet) containsAnyKey(write *kv.Request) bool {
	if k == nil || len(k.keys)+len(k.spans) == 0 {
		return false
	}
	cursor := write.OpenMutations()
	for cursor.Next() {
		if _, isFound := k.keys[keyspace.Key(cursor.Key)]; isFound {
			return true
		}
		for span := range k.spans {
			if span.Contains(cursor.Key) {
				return true
			}
		}
	}
	return false
}

func (k *KeySet) addKeys(write *kv.Request, deadline time.Time) {
	if k == nil {
		return
	} else if k.keys == nil {
		k.keys = map[keyspace.Key]time.Time{}
	}
	cursor := write.OpenMutations()
	for cursor.Next() {
		k.keys[keyspace.Key(cursor.Key)] = deadline
	}
}

// AddSpan adds all keys of span. The set must not be nil.
func (k *KeySet) AddSpan(span keyspace.Span, deadline time.Time) {
	if k.spans == nil {
		k.spans = map[keyspace.Span]time.Time{}
	}
	k.spans[span] = deadline
}

// RemoveExpired removes the keys and spans whose deadlines have passed. The set must not be nil.
func (k *KeySet) RemoveExpired() {
	maps.DeleteFunc(k.keys, func(_ keyspace.Key, deadline time.Time) bool { return time.Until(deadline) <= 0 })
	maps.DeleteFunc(k.spans, func(_ keyspace.Span, deadline time.Time) bool { return time.Until(deadline) <= 0 })
	if len(k.keys)+len(k.spans) == 0 {
		*k = KeySet{}
	}
}

// OverlapsSpan reports whether any key of span is in the set, which must not be nil.
func (k *KeySet) OverlapsSpan(span keyspace.Span) bool {
	for key := range k.keys {
		if span.ContainsKey(key) {
			return true
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(k.spans)), span.Overlaps)
}
