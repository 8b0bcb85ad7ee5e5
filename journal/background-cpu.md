# The CPU time of uploads, reads and housekeeping

## Problem

In the dense job at 600,000 puts/s, these took about 3 of 13.5 µs per put: uploads 9.5% of the nodes, reads 5.9%, bucket GETs 1%, the checks before evictions 2.1%, scans of all replicas 1.9% and the evictor 1.3%.
The aim was to remove 1 µs. **About 0.4 µs went**, by the shares below. The rest is flat: no function outside S2 and the kernel has more than 0.7%, and most of their time is cache misses.

## Changes

The job was scaled to a fifth: three one-core nodes on tmpfs of a busy machine, 2,400 ranges, 130,000 puts/s, with uploads, eviction and compaction running.
Each cell has two 30 s profiles of one run, in percent of the nodes' samples. The workers, which were not changed, had 31.9 and 31.8 before, and 31.3 and 31.2 after.

| Change | Before | After |
|---|---|---|
| [One read of each object](eviction-checks.md) before evictions; before is the full-size profile | 2.1 | 0.3, 0.3 |
| A merge compares the 8 bytes after its keys' common prefix as integers. The merge's own time, per 14 MB/s written to the bucket | 1.26, 1.27 | 0.99, 1.11 |
| One checksum for a PUT and its verification, with 17% to 39% more bytes after | 0.44, 0.44 | 0.34, 0.31 |
| Requests keep their counters; all of a GET's own task | 3.6, 3.8 | 3.3, 3.5 |
| Scans prefetch what they read, and evictions examine only expired references | 2.4, 2.3 | 1.9, 1.8 |

`BenchmarkUploadTables`, with both builds on one core at once, took 3%, 7% and 7% less time with the new merge.

## Time without a yield

An execution trace of a node with 12,000 ranges showed the eviction guard running for up to 11 ms at a time, and the metadata warmer for 6 ms. The checksum of a full object is one call of about 10 ms, by the profile's rate, and ran twice. All of these now yield.
In a second trace the guard's longest run was 5 ms and the warmer's still 6. On that machine, tasks that yield every 250 µs also showed single runs of 4 to 7 ms, so it resolves nothing shorter.
Still unbroken are the check of the table files and the control monitor, at about 4 ms each, and an edit of 512 hot lists, at 3 ms. A scan holds a worker's mutex for 32 replicas at a time.

## Not kept, or not built

| Idea | Why not |
|---|---|
| Decode a row's three lengths at once | Built. `BenchmarkUploadTables` showed no difference. |
| Dirty lists instead of scans | At 50 puts a second in each range, nearly every replica is dirty at each scan, and the flags already skip the others. |
| One task for a cold get and its GET | Estimated at 0.5% of an aged node. The waiter could then not take a hedge's answer while its own read blocks. |
| Gets of a round on one task | It saves about 0.3%, but tables are written past the page cache, so their disk reads would run one after another. |
| Key hashes beside the memtable | Building the index takes 0.7%, of which half would move to apply. |
| Share each tail's hash between the two passes of the cold filter | Estimated at 8 of an upload's 500 ns per entry. |
| Skip replicas whose eviction needs a checkpoint first | That flush is 1.1% of an aged node, but two thirds of it would come later anyway, and leaders' tables would go instead. |

## What stands in the way

- A hot get takes about 17 µs: a quarter in `pread`, a sixth in the filters of the range's tables, a tenth in S2.
- In an aged cluster a quarter of the gets need the bucket, and each of those takes about 100 µs. A GET's own task spends a third of its time in two socket calls. Only fewer GETs would change much.
- An upload reads, decodes, merges, encodes and indexes each entry once, and compaction repeats that for about 0.6 of them. The cold index is a fifth of that work.
