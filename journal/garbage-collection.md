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

## 2.5 PB

A cycle held 24 bytes for each reference in its index and 8 in the point's object set, encoded that set in one record with two more copies, and listed in sequence. For 38 million references that is over 1.2 GB and 65 minutes (extrapolated from 400 TB).

| Option | Verdict |
|---|---|
| A denser index | 8 bytes a reference is 304 MB, and leaves no room for sizes and holders, or for the heap's growth. Not built. |
| Several walks, each for some prefixes | Every walk commits an entry in each range. Not built. |
| Several passes over the point's own manifests | Each decodes 5 GB of CBOR. Not built. |
| Temporary files on the leader's disk | 800 MB that the disk budget would have to grant. Not built. |
| Temporary objects, partitioned by the first byte of the object ID | Chosen. Their checksums stay in memory, so a wrong or missing extent fails the cycle before any deletion. |

`TestCollectionOfLargeManifests` with 75,000 ranges, one run:

| Phase | Ends after | Live heap of the collector |
|---|---|---|
| Walk, with the point and 72 temporary objects | 61 s | 57 to 95 MB |
| 256 listings, 32 at a time | 3 min 23 s | 146 to 175 MB |
| Two earlier points' object sets | 3 min 30 s | 66 MB |
| Deletion of a day's garbage, at the client's 2,000 names a second | 11 min 22 s | 149 to 166 MB |

An hour's garbage takes 20 s. The 23 earlier points of the default take six rounds instead of one. Simulated time leaves out CPU time: 3.7 s for 3,000 ranges in a profile, beside 2.8 s for the ranges' leaders to encode their manifests.
The whole process took 539 s for both, at the lowest priority on a saturated machine and with a heap of 30 GB.

The first large run ended as a livelock: with syncs that take no time, the walk made two million task switches at one instant. What still grows is 40 bytes for each unreferenced object, such as those that only a named snapshot keeps, and about 50 for each reference to a shared object.
