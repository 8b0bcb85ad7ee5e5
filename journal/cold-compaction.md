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

The worst hour is presumably one in which the inputs of a large compaction await collection; it was the only one above 1.5, of 8,030.
The bucket here holds one range. With many ranges such rewrites do not coincide.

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
