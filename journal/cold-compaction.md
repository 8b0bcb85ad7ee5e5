# Cold compaction

## Problem
Keys start with a meter ID, so every upload overlaps the whole range. A range gains thousands of runs a year, and splits and merges cut
them up daily. G9 allows 16 runs, 6 bytes uploaded per byte first uploaded, and a bucket of 1.5 times the live data.

## Choosing the runs
A throwaway simulation on run sizes alone compared policies. Each day had a few uploads of about equal size, a split, one or two small
uploads in each half, and a merge. Each policy had to compact above 14 runs. The figures are bytes uploaded per byte first uploaded.

| Policy | 1 year, about 6 uploads a day | 1 year, about 11 a day | 10 years, about 6 a day |
|---|---|---|---|
| The window with the fewest bytes per run removed | 10.7 | 26.7 | 116.3 |
| From the newest run, while the next is no larger than the sum | 4.6 | 4.5 | 6.1 |
| The window with the highest entropy of sizes | 4.2 | 5.2 | 6.4 |
| The window with the greatest total per largest run | 4.3 | 4.8 | 7.2 |
| The same, limit 13, and also whenever that ratio reaches 5 (chosen) | 4.4 | 5.1 | 6.8 |

The obvious greedy choice, the cheapest compaction, is by far the worst: it keeps rewriting the same small top run.
The others are close, and the second is slightly better over long periods. The ratio was chosen because it also says when a compaction is
worthwhile before the limit. The second policy does nothing until a range has 15 runs, and all ranges of a new cluster would get there together.
The limit is 13 so that uploads during a compaction stay under 16.

## G9 through the production code
`go test ./internal/tiering -run Daily -v -days 365` runs three real nodes in simulated time, with real tables: 200 puts an hour, 4 meters,
a split each evening and a merge each night, and every size divided by 1,000 except the block, which is 2 KiB. One run each.

| Configuration | Uploads | Most runs | Bytes per byte | Bucket per live byte: mean, worst hour |
|---|---|---|---|---|
| Compaction off (`-disable-compaction`) | 3,060 | 2,799 | 1.00 | 1.02, 1.03 |
| `upload_size` 32 MiB, `upload_age` 1 h | 7,682 | 15 | 5.68 | 1.00, 1.58 |
| 32 MiB, 6 h or 12 h | 5,043 | 14 | 5.63 | 1.00, 1.29 |
| 64 MiB, 6 h (chosen) | 3,056 | 14 | 5.06 | 1.00, 1.39 |
| The same, on later code with the fragment rule below | 3,035 | 15 | 4.97 | 1.00, 2.01 |

These rows predate the rewrite budget. They sampled the bucket once an hour and left out the first month, so their worst hours are partly luck.

## The rewrite budget
The last row misses G9. Logging the unreferenced bytes before each deletion gave the cause: in hour 2,162 of seed 0 the manifest had just become one run
of 17.3 MB, and 17.4 MB of inputs awaited collection. Three seeds all had such a whole-range rewrite about each time the range grew fivefold.
An hourly sample can miss it, since garbage may live for only ten minutes: seed 0 reported 1.55. The test also asserted only the mean.
It now samples before every deletion and asserts the peak from hour 48 on.

| Option | Result |
|---|---|
| Pause a large compaction between steps until its inputs are collected | Not built. The run count falls only at the last step, hours later, and a split, merge or leader change in that time discards the plan. |
| Collect right after a large step | Not built. A cycle walks every range, and `gc_grace` still applies. |
| Never choose a window above a share of the range | Chosen. It needs no state, and 14 runs always contain an adjacent pair of at most a seventh. |

A throwaway simulation on run sizes, 12 seeds of one year, chose the share. Its last column is a range that overwrites 500 MiB of live data uniformly.

| Share | Bytes per byte: mean, worst seed | Peak bucket per live byte | Overwrites: mean referenced bytes per live byte |
|---|---|---|---|
| No limit | 5.08, 5.24 | 2.00 | 3.0 |
| 40% | 5.12, 5.52 | 1.40 | 6.3 |
| A third | 5.42, 6.15 | 1.33 | 7.3 |
| 25% | 5.85, 6.53 | 1.25 | 8.5 |
| 40%, waived for runs with overwrites (chosen) | 5.12, 5.52 | 1.40 | 3.0 |

The plain limit would have removed a peak of an hour by doubling the size of an overwritten range permanently. A compaction that drops 10% of its entries
therefore marks its output, and marked runs are exempt. Such a range is still far above 1.5: size-tiered compaction does not bound overwritten data that tightly.

A limit on each window alone was not enough in the production code: one of 24 seeds reached 1.62 within 30 days, presumably from two compactions before one collection.
The budget now subtracts the tables of the last two GC epochs, which the manifest already names. No seed of 24 then passed 1.47 in 15 days.

| Full year, production code | Seed | Most runs | Bytes per byte | Peak bucket per live byte from hour 48 |
|---|---|---|---|---|
| Without the budget | 0, 1 | 14, 15 | 5.00, 5.02 | 2.05, 2.05 |
| With it | 0 | 14 | 5.83 | 1.44 |
| | 1 | 14 | 5.77 | 1.40 |
| | 2 | 14 | 5.13 | 1.41 |
| | 3 | 15 | 5.34 | 1.41 |
| | 4 | 14 | 5.51 | 1.41 |
| | 5 | 14 | 5.21 | 1.44 |
| | 6 | 14 | 5.17 | 1.41 |

The budget costs about 8% more uploaded bytes, and the worst seed is within 3% of the limit of 6. A range of up to 256 MiB had no budget, so that small
ranges would still compact at five runs instead of collecting fourteen. The test's range is that small for most of its first two days, and peaked at 2.07 then.

## The exemption for small ranges
Later, 8 of 96 seeds passed 1.5 on the third or fourth day. A log of the plans showed one sequence in all eight. A split left a half of 158 to 233 MB (unscaled), which was exempt and was rewritten whole.
That left every object that it had shared half referenced, so the other half reclaimed them all, which no budget limits, and often compacted the result again.

| Exempt up to | Seeds above 1.5 in five days | Worst peak from hour 48 | Bytes per byte, mean |
|---|---|---|---|
| 256 MiB | 8 of 96 | 1.69 | 2.06 |
| 128 MiB | 1 of 384 | 1.51 | 1.86 |
| 64 MiB, which is also the budget's minimum (chosen) | 0 of 384 | 1.44 | 1.86 |
| The same, with staggering forced on | 0 of 96 | 1.46 | 1.93 |

The last row matters because staggered compactions, like the sweeps that replaced them, ignore the budget up to 256 MiB, and the test has too few ranges to get them.
[tiering.md](../docs/tiering.md#measured-cost) has six full years. The cost is that a range of 64 to 256 MiB may now collect 14 runs, as larger ones do; its effect on reads was not measured.
A budget for reclaims was not tried. Why the sequence had become more frequent is still unknown.

## Many small ranges
In the dense main job every range gains a run of about 300 kB a minute. `go test ./internal/tiering -run Aged -v -aged-gc-minutes 2 -aged-minutes 180` runs the production policy
on tables that have only a size, at 667,000 puts/s. These are a model's counts for seed 1, not measurements of a cluster. 30 minutes are 1.2 billion puts.

| Policy | Bytes written per byte uploaded: 15, 30, 60, 180 min | Bucket per live byte, 30 min | Mean runs, 30 min | Bytes read per byte ingested in the worst minute: of 30, of 180 |
|---|---|---|---|---|
| Growth of 5, with a random first compaction (the parent of `91b1d7c`) | 0.82, 1.30, 1.74, 2.58 | 1.40 | 8.0 | 3.4, 5.8 |
| Sweeps at 6 and 5 runs | 0.72, 0.92, 1.17, not run | 1.28 | 6.2 | 1.6, not run |
| Sweeps at 9 and 5 | 0.57, 0.74, 1.02, 1.36 | 1.28 | 7.0 | not recorded, 5.2 |
| Sweeps at 10 and 6 (chosen) | 0.53, 0.69, 0.91, 1.38 | 1.29 | 7.4 | 1.5, 4.1 |
| One sweep at 10, then only the run limit | 0.49, 0.58, 0.66, 1.39 | 1.27 | 7.8 | 1.3, 6.7 |

Seeds 2 and 3 gave 1.38 and 1.34 against 0.71 and 0.69 at 30 minutes. The chosen policy's worst minute of three hours has 65 requests/s and 5.8 PUT/s, against 102 and 7.7.
The last row wins the first hour only by postponing its work into a wave. The chosen one also has smaller waves after its first hour, since no sweep covers a third level.

A third of the old policy's work was not compaction at all. Its windows depend on each range's sizes, so the tables of one object died at different times, and the collector
had the survivors rewritten. The first model had no collector and showed 0.87 instead of 1.30, which is also what the default `gc_interval` gives in 30 minutes.

| Other costs | Finding |
|---|---|
| Building tables (`BenchmarkSmallTables`) | A new table writer for each job was two thirds of the garbage: 181 MB became 52 MB. The CPU time is in S2, copying and key comparisons, and was not cut. |
| A search of 4,000 led ranges (`BenchmarkDispatcherScan`) | For uploads, 3.3 to 3.8 ms became 2.5 to 2.7 ms by sorting on copied keys and reusing a map. For compactions it is about 3 ms, every 4 s. |
| Encoding a state with 15 runs (`BenchmarkEncodeAgedState`) | 10 µs without garbage, or by arithmetic under 1% of a core, so it stays CBOR. |
| Heap objects of such a manifest | 46 by count, and 3 once its references and keys share their memory. |

## What went wrong
- **Steps that never reduce the run count.** A step's output first went to the oldest run that had data in the step's span. With
  time-ordered keys the runs are disjoint, each step sees one run, and the compaction would have rewritten them in place for ever. Found on paper.
  An edit now names the depth of the run that all its steps fill.
- **Starvation.** With back-to-back splits and merges a range reached 26 runs. A refused edit holds back boundary changes for 2 s, but the
  compactor polled only every 4 s. Three changes together brought it under the test's limit of 20; they were not measured separately: retry
  at once after a refusal, wake the compactor when an upload passes the run limit, and propose at the current epoch if the inputs survived.
- **Fragments.** Ten days of overwrites with three new split keys a day looked flat, at 9 to 33 references. Two hundred days did not: about
  25 at the start and 70 to 105 at the end. Each compaction inside a child leaves a cut in an old run that no window reaches for months.
  With the rule that rewrites the most fragmented run, the count stays between 8 and 68 with no trend, sampled before the compactor's next poll.
- **Repair from the table's own generations** would revive a deleted value. Found on paper. An upload drops a tombstone when no run
  covers its key, and a later compaction can produce a table whose span covers that key and whose generations include the put but not the delete.
  Repair therefore writes all hot data of the span.

## Size estimates
A split gives each half 50% of a table that it cuts. Interpolating between keys was rejected because decimal digits use 10 of 256 byte values:
`0200` would count as 99.6% of the way from `0190` to `0210`. An object is rewritten below 70% live, so a wrong 50% errs towards an extra rewrite, not a leak.

## The triggers and the rewrite budget as built

Keys that start with a device ID make every run overlap every other, so compaction is size-tiered. Among all sets of up to 16 adjacent runs it takes
the one whose total size is the greatest multiple of its largest run. It starts in these cases:

- That multiple is at least 5.
- The range has more than 13 runs.
- A **sweep** reaches the range. This replaces the first case for ranges of 64 KiB to 256 MiB on a node that leads at least 8, which would otherwise all become due at once.
  The sweep advances in key order, by one range per 10 uploads, and joins its uploaded runs. A second one joins those results, and advances by one range per 6 of them.
- Splits and merges have left more than 32 references beyond one per 8 MiB. The run with the most is then rewritten alone.
- Tombstones are a third of the range's entries, or it has many [range deletions](../docs/tiering.md#range-deletions). All runs are then rewritten.
- In the last minute, a scan found 65,536 tombstones in a row. All runs are then rewritten in that span.
- A table has format version 1, and the range has spent at most a quarter of its rewrite budget. A node starts about 12 MiB of these, or one larger table, every 4 s.
- An automatic collection cycle found an object that is less than 70% referenced and at least one cycle old. Only the references to it are rewritten.

The inputs of a compaction stay in the bucket until they are collected, so a range with more than 64 MiB of cold data has a **rewrite budget**:
40% of its bytes, less what it wrote in the last two GC epochs, and at least 64 MiB. Sets of runs above the budget are not considered. The exceptions:

| Case | Limit |
|---|---|
| Over half of the range was written in those two epochs, as in a bulk load or a long `gc_paused` | 40% |
| The range has more than 13 runs and no pair fits the budget | 40%; none if damage leaves no such pair |
| Half of the set's bytes come from compactions that dropped at least 10% of their entries | None, since waiting would keep overwritten values longer |
| A fragmented run above 40%, sweeps, tombstones, range deletions, mostly dead objects, `range compact` | None |

`range compact` therefore doubles the bucket space of its ranges until the next collection.

A tombstone is dropped only if no older run has a reference that covers its key. Overwritten values stay until their runs are compacted;
use `range compact` to remove them at once.

A large compaction advances in steps of about 256 MiB of input, streams its tables, and commits after each step. Small compactions of
many ranges share a job: their outputs share an object, and inputs that lie close together in an object are read with one request.
A node runs one compaction job at a time.
