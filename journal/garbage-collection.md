# Garbage collection

## Problem
After a split two ranges share an object, and packing makes hundreds share one. References move between ranges and nodes at any time,
and an upload may be between its PUT and its commit. Deleting one live object loses data permanently.

## Options
- **Reference counts** need an update outside the range's log at every split, merge and compaction. One lost update deletes live data, and orphans of crashed uploads need a sweep anyway.
- **Mark and sweep with an age limit** is unsafe for an upload that stalls longer than the limit.
- **Mark and sweep with an epoch fence (chosen).** The entry that reports a range's references also makes the range refuse older objects.

Only the last was built. Three details were decided while building it:

- The walk uses cached routes only to cut the key space into parallel parts. A key counts as covered when a reply's span contains it.
  `range tier`, `range compact` and `verify` use the same walk.
- `gc run` issues two epochs and walks once. Two full cycles would delete nothing more.
- Only automatic cycles ask leaders to rewrite mostly dead objects. If `gc run` did, it would create new garbage just after it returned.

## Test under load
`go test ./test -run BoundaryChangesWithTiering -v -boundary-changes 5000`: three node processes and `s3sim` on a busy shared 32-core machine,
5% errors and 5% partial writes, and `range tier --evict`, `range compact`, `gc run --grace 0s` and `verify` in loops beside the automatic jobs. One run.

| | |
|---|---|
| Duration | 81 s |
| Splits and merges requested; counted by leaders | 5,000; 2,503 and 2,495 |
| Client calls, all linearizable and none failed | 79,216 |
| Uploads and compaction steps committed | 682 and 201 |
| Collection cycles; objects deleted | 132; 925 |

Afterwards `verify` passed and the bucket held exactly the referenced objects.

## Starved jobs

With PUTs of 5 s, no upload committed in five simulated minutes beside a loop of `gc run`, or with `gc_interval=1s`.

| Option | Verdict |
|---|---|
| Name a retry's objects with a future epoch | Recovery points and purges assume that no object is newer than the cycle that sees it. |
| A cycle waits for all jobs in progress | Every `gc run` would wait for the slowest compaction. |
| A cycle waits for the jobs of ranges whose last job spanned two epochs | Chosen, and the only one built. It costs one call per node and cycle, and the first attempt. |

The wait follows the issue of the epoch, so jobs that start meanwhile do not prolong it. The fence is unchanged.
Separately, an urgent range that was always refused took 90 of 90 jobs. After two such refusals, one job now follows the key order.
