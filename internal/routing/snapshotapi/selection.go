package snapshotapi

import (
	"github.com/curlew-grid/tierkv/internal/base/keyselect"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// maxProbeLimit bounds the entries of a scan that searches for the next key group.
const maxProbeLimit = 4096

// truncateBound returns a valid bound that divides the valid keys as bound does.
func truncateBound(bound keyspace.Key) keyspace.Key { return bound[:min(len(bound), kv.MaxBoundSize)] }

// ScanSelection passes the selected entries to visit in ascending order, until that returns an error.
// It scans each selected span by itself, and finds each key group with one more short scan. execute fits router.Scan.
func ScanSelection(selection keyselect.Selection, execute func(kv.Request) kv.Response, visit func(key, value []byte) error) error {
	matcher, probeLimit := selection.NewMatcher(), 1
	for start := keyspace.MinKey; start != ""; {
		segment := selection.FindSegment(start)
		options := router.ScanOptions{Span: keyspace.Span{Start: truncateBound(start), End: truncateBound(segment.End)}}
		if start = segment.End; segment.Kind == keyselect.Excluded {
			probeLimit = 1
			continue
		} else if segment.Kind == keyselect.Undetermined {
			// The limit grows while the keys are in no group.
			options.Limit, probeLimit = probeLimit, min(2*probeLimit, maxProbeLimit)
		} else {
			probeLimit = 1
		}
		entryCount := 0
		for entry, err := range router.Scan(options, execute) {
			if err == nil && matcher.MatchKey(entry.Key) {
				err = visit(entry.Key, entry.Value)
			}
			if err != nil {
				return err
			}
			if entryCount++; entryCount == options.Limit {
				start = keyspace.Key(entry.Key) + "\x00"
			}
		}
	}
	return nil
}
