# Lazy scans

## Problem

Each page of a scan read the first block of every hot table and the first 256 KiB of every run, whatever its limit. The latest ten readings failed with the bucket down.

## Design

An iterator stops at a bound before it reads its index and before each block, and the merge advances it only when that bound comes first.
On a miss, one plan takes the next blocks of all runs in key order, so that they share a round trip.

A scan's position between pages is the blocks that it fetched and did not finish, cached by object and offset. A cursor on the server would pin a view,
and need a timeout and a protocol field. The cache survives splits, and losing an entry costs one GET.

## What failed

| Attempt | Result with 80 month scans a second on a 128 MiB node, four times its capacity |
|---|---|
| Smaller reads when the read-ahead budget is in use | 121 GETs per scan, and 698 of 800 scans timed out |
| Waiting for the budget | 20 to 39 GETs and no error. The response budget cut pages short after their blocks were fetched. |
| **Also reserving the page's memory before the fetch** | 6.1 GETs |

Reading a short remainder of the span at once lowered a month from 7.9 to 6.9 GETs without overload.

A pause of 0.4 s at 8,000 cold gets a second left that node with a median of 2.4 to 5.1 s and up to 358 MiB resident, because 8,192 reads could wait at once.
With one read for each 128 KiB of the memory limit, the median was 40 to 69 ms (two alternating runs each).

Hot tables keep tombstones after compaction has dropped them from the bucket. Evicting those tables early would break `hot_retention`. Dropping the tombstones in a hot compaction
could revive a value, since reads skip the runs that the hot tier holds. So a page that starts with 4,096 such tombstones reads the cold runs instead, unless the bucket is failing.
Tombstones that are not uploaded trigger their upload. The first scan behind them stays linear, and so do later ones while less than half of the range is deleted.

## Results

One node with a 1 GiB memory limit and no block cache, on a busy machine, one run each. The scans read ten days of readings in several runs.

| Case | Size | `bc0087f` | Lazy |
|---|---|---|---|
| Latest ten readings | 60 meters | 3.8 GETs, 506 kB | None |
| | 600 | 8.0 GETs, 587 kB | None |
| A meter's ten days | 60 | 8.0 GETs, 640 kB | 3.9 GETs, 516 kB |
| | 600 | 15.9 GETs, 745 kB | 8.0 GETs, 586 kB |
| 1,000 scans of 100 entries at once, each | 60 | 281 kB | 25 kB |
| | 600 | 1,343 kB | 33 kB |
| 1,000 scans of 10,000 entries, 1.6 MB each | 60 | 797 kB, peak 1,036 MiB | 728 kB, 933 MiB |
| | 600 | 7,622 kB, 2,060 MiB | 895 kB, 938 MiB |
| Limit 1 behind tombstones: at first; after 15 s; after `range compact` | 300,000 | 93; 67; 67 ms | 90; 1.6; 1.8 ms |
| | 3 million | 1.3; 1.7; 0.9 s | 0.8 s; 2.9 ms; 3.0 ms |
