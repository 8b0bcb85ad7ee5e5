# The CPU time of flushes

## Problem

Flushes took 13.3% of the nodes' CPU time in the dense job, or 1.8 µs per put, against a roofline of 0.55. S2's encoder was 3.6%, the sort 1.8%, and checkpoints 1.3%. No other function reached 1%.

## Method

The old and the new `BenchmarkBuildTables` ran at once on one core of a busy Xeon, under `perf record`. Cells are ns per record, from the samples of the functions concerned. One run each.

| Change | Before | After |
|---|---|---|
| Aligned encoder, comparing words in Go, with a trial in each table | 115 | 78 |
| **The same, comparing 64 bytes with SSE2, with a trial every 64 blocks** | 123 | 58 |
| **Two decimal digits in one radix pass** | 18 | 9 |
| **The sort reads a chunk in one loop** | 19 | 12 |
| **Bloom probes unrolled; entry headers in one append** | 15 | 13 |
| Prefetching the record four ahead, also in small memtables | 31 | 36 |

In a cluster with one old node and two new ones, at 80,000 puts/s and without profile-guided optimization, the flushes had 5,653 samples against 4,983 and 4,902.
Compression fell from 1,110 samples to about 540. Tables were smaller there than in the full job, so fixed costs weighed more. Reading the clock after every fourth block halved its samples.

## The aligned encoder

S2 hashes its way through a block to find matches. In values of a fixed layout, nearly all of those lie at the same offsets of an earlier row, so comparing two rows finds them.
The output is an ordinary S2 block. A trial against S2's encoder decides for the next 64 blocks, or until the rows' sizes change. JSON of varying length loses it by a factor of two, and so keeps S2's encoder.

It costs 0.4% more table bytes in the benchmark, and 0.9% in the trials of a real node, where it wrote 88% of the blocks. Requiring it to be within 1.6% lost too many trials to the noise of single blocks; the bound is 3%.

## What is left

In the full job at 950,000 puts/s, flushes took 1.67 µs per put before and 1.41 after, in one run each of commits that differ in other changes too. The aim was 0.7 less. The rest is a flat profile: cache misses on the memtable, a dozen small calls for each entry, and per-table checkpoints.
Estimated and not built: the whole encoder in assembly (0.06 µs), and handing the writer batches of entries (0.15 µs, for a second path through it).
