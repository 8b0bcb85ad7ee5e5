package main

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/lostwrites"
)

var conflictDescriptions = map[lostwrites.Conflict]string{
	lostwrites.ConflictChanged:    "the key has another value, which may be newer",
	lostwrites.ConflictDeleted:    "the key may have been deleted since",
	lostwrites.ConflictUnreadable: "the key is in a damaged object, or below one",
}

// lostLines is the part of a batchRun for the lines of an export of lost writes.
type lostLines struct {
	// forcedNames is the value of --force-lost.
	forcedNames []string
	loader      *lostwrites.Loader
	skipCounts  map[lostwrites.Conflict]int
}

func (l *lostLines) parseForcedConflicts() (forced []lostwrites.Conflict, _ error) {
	for _, name := range l.forcedNames {
		if !slices.Contains(lostwrites.Conflicts, lostwrites.Conflict(name)) {
			return nil, newUsageError("--force-lost has %q, expected some of %q", name, lostwrites.Conflicts)
		}
		forced = append(forced, lostwrites.Conflict(name))
	}
	return forced, nil
}

// recordSkip is recordResult for a lost write that was not sent. It counts as a failed condition, so that no script
// deletes an export whose writes the cluster lacks.
func (b *batchRun) recordSkip(line *batchLine, conflict lostwrites.Conflict) error {
	b.counts[exitCheckFailed]++
	b.lost.skipCounts[conflict]++
	b.lastPrinted = line.number
	message := fmt.Sprintf("%s: %s", conflict, conflictDescriptions[conflict])
	return b.printResult(&line.request, &kv.Response{Message: message}, skippedStatus)
}

func (b *batchRun) printSkipCounts() {
	for _, conflict := range lostwrites.Conflicts {
		if count := b.lost.skipCounts[conflict]; count > 0 {
			_, _ = fmt.Fprintf(b.errorOutput, "%d lost writes were NOT applied: %s. Keep the export until you have "+
				"loaded those that you need with --force-lost %s.\n", count, conflictDescriptions[conflict], conflict)
		}
	}
}
