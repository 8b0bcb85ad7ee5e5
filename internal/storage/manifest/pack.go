package manifest

import (
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// maxPackedReferenceCount bounds what one edit copies.
const maxPackedReferenceCount = 64

// packRuns replaces the elements of runs by copies that share one array of references and one string of keys.
// The garbage collector then marks three objects per manifest instead of three per run, each of them a cache miss.
func packRuns(runs []Run) []Run {
	m := Manifest{Runs: runs}
	referenceCount, keyBytes := m.CountReferences(), 0
	if referenceCount > maxPackedReferenceCount {
		return runs
	}
	for reference := range m.ListReferences() {
		keyBytes += len(reference.Span.Start) + len(reference.Span.End)
	}
	var keys strings.Builder
	keys.Grow(keyBytes)
	copyKey := func(key keyspace.Key) keyspace.Key {
		keys.WriteString(string(key))
		return keyspace.Key(keys.String()[keys.Len()-len(key):])
	}
	packed := make(Run, 0, referenceCount)
	for index, run := range runs {
		for _, reference := range run {
			reference.Span = keyspace.Span{Start: copyKey(reference.Span.Start), End: copyKey(reference.Span.End)}
			packed = append(packed, reference)
		}
		runs[index] = packed[len(packed)-len(run) : len(packed) : len(packed)]
	}
	return runs
}
