# The storage model test

## Problem

P4 fails through sequences, such as split, compact one child, merge, that directed tests miss. `TestStorageMatchesMap` in `internal/storage/engine` runs the real engine, table, manifest and range state code
through random writes, retries, flushes, compactions, seals, uploads, evictions, snapshots, splits, merges, aborts, disk failures and power losses, and compares gets and scans in both directions with a map.
Jobs are prepared at one step and committed at a later one, so stale edits occur. The test itself stands in for Raft, the checkpoint store, the bucket and the scheduling in `node` and `tiering`; the simulator covers those.

    go test ./internal/storage/engine -run StorageMatchesMap -model.seed=1 -model.seeds=60

The default is 60 seeds of 1,000 steps, about 4 s. A further 6,000 seeds passed. The test found no bug in the production code.

## Does it catch bugs?

Each mutation was applied alone to production code, through `go test -overlay`. The columns count failing seeds of 60.

| Mutation | First version | Final |
|---|---|---|
| **Widened reference:** a merge joins cold references across a gap | 1 | 5 |
| A merge joins hot references across a gap | 0 | 17 |
| Clipping keeps a cold reference's span | 60 | 60 |
| Clipping keeps a hot reference's span | 52 | 55 |
| **Evicted pending table:** eviction ignores pending pairs | 60 | 60 |
| Eviction ignores a pair that covers only part of the table | 9 | 16 |
| Eviction takes the open generation | 58 | 60 |
| **Early-dropped tombstone:** hot compaction drops tombstones | 58 | 53 |
| Only the next older run is asked whether it can hold a tombstone's key | 59 | 54 |
| The list of older runs omits one | 8 | 18 |
| A merge does not seal the right range's open generation | 47 | 60 |
| An upload ignores the spans of its pairs | 5 | 11 |
| A flush does not sync its file; its directory | 60; 60 | 60; 60 |
| A hole is punched in a page that a live table shares | 44 | 37 |

## What the first version got wrong

It chose ranges uniformly and passed, yet it missed the join across a hot gap and saw the cold one once. Both need one range to compact or evict a table while its neighbour keeps it.
Tripling the merges and favouring one range at a time gave 3 and 0 failing seeds: a widened reference changes an answer only if a stale entry lies in the gap and nothing newer covers it.
The test now also checks I1 directly: a merge may not change the set of keys for which a table is visible. That check gives the figures above, and `engine` has a directed test of the hot gap.
