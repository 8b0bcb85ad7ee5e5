# Costs that were counted wrongly

## Late readings
With 5% of readings late, a cold get cost 3.4 GETs. A factored filter matches any known head with any known tail, and a series' bounds match every key between them.

| Option | Verdict |
|---|---|
| Ask the older runs whether they cover a key | Reasoned only. A sample of 32 keys costs as much as a small table, misses a fifth of the cases, and may need the bucket. |
| Factor only tails that most heads have | Meters that report at different seconds have 120 schedules, and would lose the factoring. |
| **Factor a tail if it is not rare, and has the same neighbours in most heads** | Chosen. Late tails occur in random company. |
| **End a series where its grid has mostly holes** | Chosen. Random event times have no grid, and stay a series. |

A get now costs 1.04 GETs in that case. The check takes 3% of the time to write a cold table, and the index of regular readings kept its size.

- Comparing only a tail's successor left 4% false positives: a head's last late key always has the same one.
- Comparing both neighbours doubled the index of one-reading runs, since `state` follows 120 different tails. A tail that nearly all heads have is now exempt.
- Starting a series at the first four adjacent readings failed at 30% late ones, which have such runs by chance.
- Still matched: a run with at most one late key per meter and nothing else, and a backfill of over two thirds of a period.

## Load
Placement counted a scan of 3,000 rows as one request. A request now counts once more for each 32 KiB and each 128 decoded keys, in the rate and in the sample of split keys.
The true ratio to a put is about five times that, but `split_load` is only 3% of a core, and every lone scan would be reported as a moving hot spot.
Eight scanners on a one-core node now split their range after 12 s.

## Hidden bytes
A quarter of the keys held 99% of the bytes, and their tombstones were below the trigger of a third of the entries. The index gives the size of a value only if it has a block of its own,
so the compactor samples instead: it draws a byte, reads its block, and looks the key up in the newer runs. That needs no replicated field, and covers small overwrites too.

## Popularity
A full block cache admitted a block on its second miss, which the next key of any pass caused. Refusing that block would cost the pass a GET per key, so it goes to the cache of scans.
A repeated key, or a pause of a second, promotes it.

Followers copied chance hits of uniform reads, 1.2 MB/s into each node at 150,000 puts/s. Below a hit ratio of a third, whose loss raises GETs by less than half, only blocks with three hits in a second are now announced.

## Disjoint runs
Sixteen uploads of ascending keys were all rewritten. A join is now an edit without objects, whose output is the manifest's own references.
It stops at 24 small tables, since 32 start a rewrite of the whole run. A joined run mixes hot and evicted tables, so scans now skip the hot ones by reference and not by run.

## Corrections of a day
An aged cluster's day scan cost 5.2 GETs, since the benchmark's corrections really lie in several runs. Folding them into the oldest run would rewrite it for a thousandth of its keys.
An index page now holds a copy of the groups of a rare period, within 0.75 bytes per key of a small run and 0.05 per key of a series.

The aged job was scaled down to 24 ranges with 54,000 puts each and `upload_age=2s`, which gave 11 to 13 runs. One run of `bench cold` each; the full size was not repeated.

| | GETs per day scan | Index of a node |
|---|---|---|
| Columnar codec alone | 3.35 | 580 kB |
| Late keys hashed whole | 2.80 | 527 kB |
| Copied into the index | 1.02 | 675 kB |

## A year of compaction
`TestDailySplitAndMergeStaysCheap -days 365` gave 5.13 to 5.64 bytes per byte and a peak bucket of 1.42 to 1.45 in seeds 0 to 2, against 5.34 and 1.42 in seed 0 before these changes.
**An intermediate commit reached 1.53 in seed 0**, at hour 119. Over 96 seeds of ten days the peaks did not differ (mean 1.38; at most 1.47 before and 1.43 after), so the limit of 1.5 has a rare tail.
