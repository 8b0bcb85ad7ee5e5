# CPU and garbage after apply

## Problem

Flushes, reads and tiering take about 6 µs per put, summed over three replicas. Twice the throughput needs 4.
**The profile is flat: no function has more than 0.35 µs, and the changes here save about 0.4 µs** (estimated from profiles and microbenchmarks).

## Profile

`cmd/tierkv/default.pgo` of `473eeb00` is one node of the full job, with 195 s of samples. A second is 0.073 µs per put.

| Part | Seconds | Largest items |
|---|---|---|
| Flush | 24.8 | S2 4.7, sort 4.1, file writes 2.6, checkpoint encoding 1.4, file creation 1.2, encoding of deduplication records 1.2 |
| Upload and cold compaction | 16.7 | S2 4.1, merge 2.3, index and filter 2.2 |
| Reads of tables | 16.5 | Hot tables 9.0, of which prefetching 2.6 |
| Bucket GETs | 7.0 | System calls 3.9. Requests are already signed once per object. |
| Evictor; replica scans | 3.4; 3.2 | They overlap with each other and with flushes. |
| Memtable gets | 2.0 | Building the index 1.9 |

Scans cost time per second and not per put, so they halve at twice the rate. Deduplication records do the opposite:
each checkpoint encodes 10 s of them, and at 1,334,000 puts/s a range is flushed about every 3.5 s.

## Changes

Microbenchmarks ran alternately on a machine with a load average of 20 to 100. The reduced job, one run each, is
`tierkv bench layout dense --unpinned --ranges 2000 --meters 6666666 --rate 130000 --tiered-meters 4000 --set disk_limit=1GiB`.
Its figures are one node's CPU time per put. In its second run, unchanged code was a fifth slower, and half as many tiered meters were preloaded in the first.

| Change | Measure | Before | After |
|---|---|---|---|
| A get tests one filter line of each hot table, and parses only the roots that pass | `BenchmarkGetMiss`, µs | 6.6 | 3.2 |
| | `GetAdmitted` in the reduced job, ns | 215 | 229 |
| A memtable indexes records in batches, whose slots it prefetches | `Memtable.Get` in the reduced job, ns | 46 | 22 |
| The sort reads each record once, omits radix passes, and finds the memtable loaded by the previous table's iterator | `BenchmarkBuildTables/follower`, ns | 260, 312, 235, 211 | 234, 268, 260, 187 |
| | `sortRecords` in the reduced job, ns | 77 | 57 |
| Deduplication records are encoded without branches on their lengths, and prefetched | `BenchmarkEncodeDeduplicator`, ns | 17.0, 18.0 | 10.8, 11.6 |
| | `AppendEncoded` in the reduced job, ns | 39 | 12 |
| Hot lists are encoded without reflection, to the same bytes | `BenchmarkEncodeHot`, µs | 5.2 | 1.0 |
| | `commitCheckpoints` in the reduced job, ns | 53 | 25 |

- **Deduplication chunks hold 256 records instead of 64.** At 1,334,000 puts/s the collector marks 52,000 of them instead of 208,000 (by arithmetic). They take 43 MiB more.
- **Heap pages are mapped beyond the collector's goal.** Up to 128 MiB were mapped at once after each cycle of a growing heap.
  In a prototype on three one-core nodes, the stalls fell from 439-749 ms (three cycles) to 165-286 ms (two).
- **The WAL limit falls gradually.** It was zero from 84% of the disk, which gave flushes their highest priority at once. It is now the space that other data leaves below 84%.
  Flushes start at the same level. A slope from 80% was rejected, since normal use reaches 83.2%. The effect on latency was not measured.

## Large memtables

The sparse layout has 60 replicas on a node, whose memtables reach 25,000 records. Two alternating runs each:

| Change | Measure | Before | After |
|---|---|---|---|
| A large sort keeps 14 key bytes instead of 7, so that ties need not read their records again | `BenchmarkSortWide`, ns | 80, 76 | 50, 45 |
| Index pages of 56 KiB give such a table one filter and no directory | `BenchmarkGetWide`, µs | 8.8, 7.6 | 4.2, 3.7 |
| A put builds the index after 32,768 records instead of 8,192, so followers build none | `updateIndex` in the job below, ns | 55 | 29 |

With `tierkv bench layout dense --unpinned --ranges 60 --meters 10000000 --rate 150000 --tiered-meters 6000 --set disk_limit=1536MiB --set auto_split=false`, one run each,
a node's sorts fell from 143 to 79 ns per put and its gets of hot tables from 217 to 125, while S2 stayed at 145 to 149. The three changes save about 0.5 µs per put on three replicas.

Large pages would make a get read 16 times as much per uncached table. They are written only while all hot tables take at most 32 times the metadata cache.

## One busy range

A range with 150,000 puts/s has 1.5 million deduplication records. Each flush of its 16 MiB memtable encoded all of them under the worker's mutex, and wrote 8 MB.
A flush now encodes a copy-on-write snapshot on its own task, and the memtable may grow by 48 bytes per record, up to 64 MiB. The two changes were not separated.
`tierkv bench shapes SHAPE --unpinned --duration 12s --set disk_limit=1536MiB`, alternating, on five busy CPUs:

| Shape | Before: thousand puts/s; p99, ms | After |
|---|---|---|
| `hot-key` | 156, 207, 150, 154, 150; 26, 21, 22, 25, 34 | 198, 25, 164, 155, 172; 13, 502, 18, 16, 17 |
| `time-first` | 179, 226; 20, 13 | 254, 186; 9, 14 |
| `one-range` | 112, 134; 26, 20 | 124, 138; 29, 20 |

The slow `hot-key` run used 0.2 cores, on a disk that other jobs shared. Its cause was not found.
Storing only the new records at each checkpoint would also save the main job about 0.1 µs. It needs a new format, and was not built.

A record above 64 KiB now gets a chunk that is not cleared first. With `large-values`, the nodes took 19.4 and 15.3 ms per put before, and 13.4 and 14.7 after.

## Tried and dropped

**An S2 encoder for values of a fixed layout** (commit "Try an S2 encoder that compares values at equal offsets") needs no search for matches.
In Go it took 65 ns per record, and with an SSE2 comparison 53, against 74 to 105 for `s2.Encode`. Its tables were 0.5% to 1.6% larger, and text gained nothing.
That is about 0.1 µs per put for 200 lines and assembly.

**Deferring jobs while Go's collector marks.** The pacer inferred the mark phase from `runtime/metrics`, and then cut each guaranteed share to an eighth unless its backlog was full.
Collections were forced in all runs. No gain was shown, so it was not merged.

| Put p99, ms | Without | With |
|---|---|---|
| Three one-core nodes at 120,000 puts/s; quartiles of 24 alternating windows | 48, 84, 169 | 37, 98, 220 |
| The same at 85,000 | 27, 34, 57 | 28, 31, 43 |
| Quiet machine, dense, 750,000 puts/s, a collection on one node every 2.9 s; two runs of three windows | 163, 74, 12; 9, 28, 11 | 47, 8, 11; 1,417, 8, 17 |

I expected every collection to break 20 ms. At that rate, half of the windows stayed below it with three collections each.

**Time slices of 750 µs instead of 250** were alternated in the same one-core runs. Mean CPU time per put was 19.0 against 18.8 µs, and 24.2 against 23.7.

**Less garbage.** A node makes about 40 bytes per put, and no source has more than 4% of them. Pools for block buffers, block lists and index lists address about 7%, by the allocation profile.

## Estimated and not built

| Idea | Gain, µs | Why not more |
|---|---|---|
| Memtables of a ninth of the disk instead of a twelfth | 0.07 | The WAL budget allows no more. They displace tables that leaders read, and lengthen a restart by a third. |
| Followers store their memtables unsorted | 0.14 | Compression remains, and a new leader must sort before its first read. |
| No flush before an eviction | Negative | Followers' uploaded tables would stay until the next sweep, in place of leaders' tables. |
| A merge with cached key digests | 0.04 | Decoding and encoding blocks dominate. |
| Dirty lists instead of scans | 0.05 | Under load every replica is dirty at every scan. |
| All filters of a replica in one block | 0.1 | A hot list serves only eight gets before it changes. |
| Logging changes of hot lists | 0.03 | Encoding a whole list now takes 1 µs. |
| Slabs for memtable chunks | A sixth of a collection | A `sync.Pool` would fragment them. |
