# Bounding the time until removed values leave the bucket

## Problem

A value could stay for ever in three places: in an old run below its tombstone, in a range that compacts no more; in the dropped table of an object that other ranges keep 70% referenced;
and in the input of an earlier compaction in such an object. No manifest names the last two.

## Range deletions

| Option | Outcome |
|---|---|
| Rewrite every object with a dead part | One deletion would rewrite unrelated data. |
| Each range remembers the objects that it has dropped | Exact, but every compaction would grow every range's state until the next cycles. |
| Each range remembers its erased spans, and the collector bounds the keys of dead parts | Chosen. It costs nothing without deletions. |

A job writes its tables in key order, so the referenced neighbours of a dead part bound its keys, with no request. A dead first or last table has only one bound, so one GET of the object's directory confirms each candidate.
A range joins its spans beyond 32.

## Deletes and overwrites

No metadata tells whether a newer run hides a value, and at the reference rate of corrections every object soon holds one. Any bound therefore means rewriting a written range once per period.
An estimate for 90 days added about one byte per byte to G9's 5.06 to 5.52, above its limit of 6, so the default is 180 days. It was the only value run for a whole year:

| `-days 365`, seeds 0 to 5 | Before | With `purge_age` |
|---|---|---|
| Bytes uploaded per byte first uploaded | 5.06 to 5.52 | 5.37, 4.93, 5.16, 5.13, 5.16, 5.25 |
| Peak bucket per live byte | 1.41 to 1.45 | 1.41, 1.46, 1.42, 1.41, 1.44, 1.42 |

A rise was expected. The likely reason for none is that the purge replaces the largest size-tiered compactions. That cannot last: each further year rewrites all earlier ones about twice.

Ages count GC epochs. With wall time, a clock that is a year ahead would start a rewrite of the whole bucket.
