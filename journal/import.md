# Import into the cold tier

## Problem

Loading history through Raft costs about 14 µs a row and uploads each byte several times. An import must never overwrite a live write or revive a key.

## Where the rows go

| Option | Result |
|---|---|
| Puts if absent | As slow as puts, and revives deleted keys. `--overwrite` keeps plain puts. |
| The newest run | Overwrites newer cold values, and older hot copies hide it (I2). |
| **The oldest run** | Every value and tombstone wins, if no tombstone is dropped meanwhile. |

## Keeping deletions

The first design put a placeholder reference into the manifest. Every reader of manifests (gets, scans, collection, points, snapshots, backups) would have had to skip it.
**Holds** lie beside the manifest instead, so only the packer, the pruning of range deletions and expiry know them.

A flag per range for "has had a deletion" would need the apply of each write to change the state. A deletion is forgotten only when a job drops its tombstone, or by a range deletion,
an expiry, a restore or a recovery. All of those are commands, so they record the span, and the write path is unchanged. Tombstones that still exist are simply honoured.

Found while reading the code, before any test:
- With `--allow-deleted-keys`, the hot copy of a dropped tombstone hides the imported key until each replica evicts it, so reads would differ between leaders. `BeginImport` raises the generation floors there.
- Compaction would rewrite a mostly deleted range for ever, since the hold keeps its tombstones. Those triggers pause.
- Resuming from the holds that remain would take a hold that a recovery had removed for a finished one. Loaded parts are marked instead, and the command checks the marks before it ends.

A wrong guess: a test expected collection alone to remove the bytes of rows that a racing range deletion hides. As for any table, that takes a compaction.

## Who builds the tables

The leader does, from zstd blocks of rows. It would have had to decode a client's tables anyway, and it knows the retention boundaries and formats.
The cost is that a table holds at most one call's 6 MiB, where uploads reach 64 MiB, so a very large import makes about ten times the references. Staging several calls on the leader was not built.

## Speed

`tierkv dev` with one range, on a machine with a load of 80 to 120 on 32 cores, so only CPU time is given. Rows are JSON readings of 90 bytes, before the columnar codec. One run each.

| Input | Command, s | Nodes, s | Rows/s per core | Peak RSS of the command; of the leader |
|---|---|---|---|---|
| Sorted Parquet, 10 million | 6.4 | 6.3 | 790,000 | 435 MiB; 497 |
| Sorted Parquet, 100 million | 58.0 | 61.1 | 840,000 | 495 MiB; 1,175 |
| CSV in order of time, 10 million | 19.5 | 6.0 | 390,000 | 727 MiB; 530 |
| Sorted JSON lines, 3 million | 3.9 | 1.8 | 530,000 | 244 MiB; 189 |

The leader had no `--memory-limit`. The effect on puts beside an import is not measured.

## Files

`encoding/csv` turns CRLF inside quotes into LF, so an export would not have returned byte for byte; the reader has its own parser.
Of 50 variants of one file, five with other date formats were silently misread through `{{time|digits}}`. The `time` filter checks the date and takes its order as an argument.
[import-meter-files.md](import-meter-files.md) covers local times and the shapes of real exports, and [import-summary.md](import-summary.md) the counts.

## Not built

gRPC and Python calls.
