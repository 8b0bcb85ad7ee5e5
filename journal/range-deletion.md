# Range deletion

## Problem

Erasing a household with point deletes needs a scan of its cold data and a tombstone for each key, and the bytes leave only when compaction meets them.
Keys have no sequence numbers, so the usual range tombstone, which hides everything older than itself, would have to be consulted by every read, iterator and compaction.
References already have spans, so a deletion can cut them instead and add nothing to any read.

Only the chosen design was built. The alternatives below were rejected by reasoning, not by measurement.

## The hot tier

A memtable has no span to cut. Apply therefore pauses, as it does for a split, while the replica flushes and writes one checkpoint with both tiers cut.
The deduplication record goes into that checkpoint and not into the live replica. Recording it first would let a concurrent flush persist
the record without the deletion, and the replay after a crash would skip the entry as a retry.

Every hot table covers its range's whole span, so cutting blindly would split every table at each deletion, even of history that only the bucket holds.
A replica reads one block of each table and cuts only those with a key in the span. Hot lists are local, so replicas may decide differently.
Two things assumed one reference per table: a snapshot would have sent a table once per part, and size-tiered compaction never picks parts of 1/2, 1/4, 1/8.

## Uploads in flight

| Option | Verdict |
|---|---|
| Cut the pending pairs, so that the upload's commit is refused | One deletion a second would starve a range's uploads on a slow bucket, and fill the disks. |
| Raise the range's epoch | The same, and it invalidates every cached route. |
| Keep the recent spans in the state, and cut the run when it commits | Chosen. The upload names the number of deletions that its view had seen. |

Cutting by all remembered spans would be wrong: a generation that was sealed after a deletion holds newer writes in that span.
Cold compactions and repairs need nothing new, since they name their exact inputs. They are refused and repeated, so a long series of deletions
in one range delays that range's compaction.

## Retries

The first idea was for a range to erase the part that it owns and return where it stopped, as a scan does. A retry that finds its record after a split or merge
cannot tell where that was, and records hold one bit. So a request is all or nothing: if the range does not own the whole span, it logs a failed condition,
and the router cuts the span and sends new requests. Each names its route's epoch, or a stale boundary would turn one range's deletion into two.

## Conditional writes

A compare-and-swap that had read its key before a deletion could be logged after it. Making the deletion wait for the latches would tie it to the bucket,
so the latches read again instead.

## The bytes

A cut halves a reference's estimated size on each side, so a hole in the middle looked fully live to the collector and would never have been rewritten.
Cut references are now marked, and the collector treats their objects as mostly dead. That rewrites an object once per cycle however many deletions hit it.

## Planted bugs

Each was run against the directed tests and up to 100 simulator seeds.

| Bug | Directed tests | Simulator |
|---|---|---|
| An upload in flight is not cut | fail | 11 of 55 seeds fail |
| Only the newest hot table is cut | fail | 10 of 23 |
| A latch keeps its old lookup | fail | 4 of 100 |
| A retry erases again | fail | none of 100 |

The last needs a read and a write of one key between two attempts, which random clients rarely manage. `TestRetriedErasureSparesLaterWrites` was added for it.

## Followers that fall behind

The fault test with `-race` nodes on an overloaded machine left a split's child without a leader for 2.5 minutes. Both followers of the parent were that far behind in apply:
each deletion needs a checkpoint, a checkpoint holds all unapplied entries, and acknowledgements do not wait for apply. The followers wrote 700 MB of checkpoints and the leader 150 MB.
A follower that is applying a deletion now accepts only four more, which holds the leader back. A limit on the time spent behind would not bound the entries that arrive during one long pause.
