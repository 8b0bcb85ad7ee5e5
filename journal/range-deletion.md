# Range deletion

## Problem

Deleting a household with point deletes needs a scan of its cold data and a tombstone for each key. Keys have no sequence numbers, so the usual
range tombstone, which hides everything older than itself, seemed to have nothing to compare with.

## First design: cut the references

References have spans, so `bc0087f` cut the deleted span out of each. A memtable has no span, so apply paused for a flush and a checkpoint.
That adds nothing to a read, and was only ever tried with a few deletions. With one per meter it is quadratic:

- Every run overlaps every meter, so each deletion added a reference per run, and each checkpoint wrote all of them.
- A cut changed the inputs of a running compaction, which was refused, so nothing removed the fragments.
- A compaction opened a table once per fragment.
- Followers acknowledged faster than they applied, and needed a limit of their own.

## Options

| Option | Verdict |
|---|---|
| Let waiting deletions share a flush, write checkpoints as deltas, cut a compaction's output at its commit | Not built. A deletion per meter of the main job would still leave 40 million times 10 references of about 200 bytes, on every node. |
| Cut only the tables that hold a key of the span | Not built. Apply may not read the bucket, and the replicas' caches differ. |
| Number the deletions, and record in each *table* the last number that it reflects | Chosen. One span per deletion, whatever the number of runs, and no job's inputs change. |

The map from spans to numbers is a persistent B-tree, so a view or a checkpoint shares it. Each node knows its least and greatest number and whether
it has a gap, which lets a scan pass any number of adjacent deleted spans in logarithmic time. A memtable uses the same map with record positions as numbers.

The hot tier has its own map. One replicated map could be pruned only once every replica had rewritten its hot tables, which the log does not know.
A second map also lets the entries of `bc0087f` cut the manifest as they did, without their pause.

Three mistakes were found on paper:

- Pruning whatever no reference needs revives the keys of an upload in progress. With pending pairs, only `CommitUpload` prunes.
- A restore replaces the map, with the same effect. It now drops the pending pairs, which hold only deleted keys then.
- A hot compaction that used the newest map would store a table that is ahead of its checkpoint's applied index. It uses the stored map.

A deletion still drops a reference that it covers whole, so that the object can be collected. That refuses a compaction of it, but only once per reference.

## Measurements

Three `tierkv dev` nodes with `GOMAXPROCS=3`, on a 32-core machine at a load average of 30 to 45, so counts are more reliable than times. Each meter has 30 cold readings,
and 256 callers delete the oldest ten of each, in random order. One run each unless stated. Bytes are those written to files and sockets.

| One range | Deletions/s | Per deletion and node | Then `range compact` |
|---|---|---|---|
| 28,000 meters, `bc0087f`, stopped at 11,760 | 95 | 181 kB, 10.6 ms of CPU | 11,706 requests, 5.9 s |
| With the map | 32,077 | 0.1 kB, 0.03 ms | 40, 0.3 s |
| With the map, paced (chosen) | 4,717 | 1.1 kB, 0.19 ms | 33, 0.6 s |
| 280,000 meters, `bc0087f`, stopped at 11,676 | 93 | 174 kB, 9.8 ms | 11,573, 11.5 s |
| With the map | 11,150 | 1.4 kB, 0.05 ms | 513, 11.3 s |
| With the map, paced, stopped at 274,689 | 2,288 | 8.2 kB, 0.21 ms | 279, 4.3 s |

A slower job costs more per deletion, because more rewrites fit into it. The bound is 32 KiB rewritten per deletion and copy of the data.

| Beside 5,000 puts/s to the same ranges | Deletions/s | Put p99 before, during, after (ms) | Compactions committed, refused during |
|---|---|---|---|
| One range, 28,000 meters, `bc0087f` | 26 | 14, 17,096, 13 | 0, 10 |
| With the map | 9,985 | 7, 73, 10 | 0, 0 |
| Paced at 200 µs each, three runs | 4,629 to 8,618 | 11 to 13, 20 to 28, 11 to 13 | 1, 0 |
| Paced at 500 µs each (chosen), three runs | 4,140; 4,477; 2,848 | 10, 12, 22; 17, 26, 13; 6, 17, 15 | 1 or 2, 0 |
| 100 ranges, 280,000 meters, `bc0087f` | 762 | 15, 1,770, 12 | 0, 55 |
| Paced at 500 µs each | 2,581 | 28, 29, 32 | 284, 0 |

Making a deletion cheap did not isolate the puts: 256 callers without pauses fill the queues at any cost per call. The first charge of 200 µs left out the rewrites.
On this machine the p99 without deletions varies by more than the factor of 1.5 that is the target. Put p50 still rises from 2 ms to between 4 and 7 ms,
presumably because the leader's admission controller does not see the followers' queues.

## Retries

The first idea was for a range to delete the part that it owns and return where it stopped, as a scan does. A retry that finds its record after a split or merge
cannot tell where that was, and records hold one bit. So a request is all or nothing: if the range does not own the whole span, it logs a failed condition,
and the router cuts the span and sends new requests. Each names its route's epoch, or a stale boundary would turn one range's deletion into two.

## Conditional writes

A compare-and-swap that had read its key before a deletion could be logged after it. Making the deletion wait for the latches would tie it to the bucket,
so the latches read again instead.

## Planted bugs

Each fails a directed test. The two marked ones first failed only in the simulator, and got their tests afterwards.

| Bug | Simulator seeds that fail |
|---|---|
| A compaction prunes beside an upload | 1 of 60 |
| A flush forgets the deletions that were applied during it (marked) | 23 of 60 |
| A checkpoint without a new table omits the hot map | 2 of 60 |
| A snapshot omits the hot map (marked) | 17 of 52 |
| A merge omits the right side's hot map | 19 of 54 |
| A split omits the child's hot map | 28 of 60 |
| A cold table lacks its number | 24 of 60 |

A retry that deleted again failed none of 100 seeds of the first design: it needs a read and a write of one key between two attempts. `TestRetriedErasureSparesLaterWrites` covers it.
