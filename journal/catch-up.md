# Catch-up and replacement

## Problem

- A member that returned within the log budget got every missed entry. While it was down, leader and follower each compressed and kept them.
- Beyond the budget it got all hot tables again, however little it had missed: 170 MB a range in the reference deployment. G28's outage of 60 s is about 1.5 GB of log on each survivor, near that limit.
- A new member also got all hot tables, although most are in the bucket: 157 s for 10 GB.

## Options for a returning member

| Option | Verdict |
|---|---|
| The log | Kept for backlogs below 256 KiB, and across a range deletion, split or merge |
| Tables with later writes | Chosen above that |
| Skipping what is uploaded | Only as the fallback. A range uploads every 64 MiB or 6 hours, so this copies hours for a missed minute, and then the rest again. |
| Tables of later generations | Not built, for the same reason: a generation lasts until the next upload. |

[failover.md](failover.md) had rejected newer tables for "new rules for I2". The rule is short: a newest suffix of the sender's list may overlap the receiver's, as long as it has every write after the receiver's checkpoint.
Each reference knows, in memory only, an upper bound of its log indexes. An unknown bound counts as new, so forgetting to set one costs bytes and no data.
Range deletions are numbered by each replica, so no increment spans one.

Three nodes on one core each, 300 ranges, 80,000 puts/s, one node killed for 20 s. Two runs each on a busy machine, where only large differences count.

| | Log | Tables |
|---|---|---|
| Put p99 from 3 s after the kill, ms | 22, 41 | 17, 21 |
| Survivor's heap at the return, MB | 634, 605 | 469, 445 |
| Put p99 of the worst second after the return, ms | 30, 193 | 95, 52 |
| Caught up after, s | 6.1, 7.9 | 5.4, 6.6 |
| CPU of the catch-up in a profile: returning node; each sender | About 0.8 s; 0.2 s | 0.7 s; 0.5 s |

The guess that tables would need a tenth of the CPU was wrong at this size, 5,300 puts a range: most were still in memtables, which the sender encodes for the snapshot and again for its flush.
Tables win in that their work is outside the workers, and that an outage of any length needs no memory. Snapshots to voters now also count against their sender's `snapshot_rate`, since only the idle receivers paced them. That change was not measured by itself.

## A new member

`TestNodeReplacement` in `test/growth`, three nodes on four shared cores, a fifth of the data not uploaded. Seconds until full redundancy, one run each unless listed.

| | 900 MB in 60 ranges | 600 MB in 3,000 ranges |
|---|---|---|
| Complete snapshots | 14.7 | 17.3 |
| Cold snapshots | 8.1 | |
| And an upload of what the lost member had | 4.2, 3.7 | 13.5 |

All hot copies were back after 14.4 to 14.8 s in the first column: the backfill has the same rate. In the run of 8.1 s a third of the snapshots were complete ones. The cause, found later: a new leader still had the uploaded data in memtables, and only tables counted as worth skipping.

Thousands of small ranges are limited by their number. With 300 MB in 3,000 ranges, on a machine whose noise exceeds most differences:

| Change | Seconds |
|---|---|
| Up to 256 repairs for a receiver instead of 32 | 7.2, 10.2, 8.3; with 600 MB, 11.7 instead of 13.5 |
| The offer's first chunk leaves out skipped tables, which had used up the snapshot rate | 8.3, 6.3 |
| Uploaded data in memtables counts too: all 244 MB come later, instead of 18 to 160 | 6.4, 11.9 |
| Small snapshots share a file and its syncs; not kept | 8.4, 6.4 after the first row, and 4.8, 7.4, 8.8 after the second |

- The upload does not precede the moves. Under load it is slower than the copy, so both run at once and each snapshot skips what is uploaded by then.
- The backfill comes from a member, not from the bucket: cold tables join generations and drop tombstones, so they cannot rebuild anything.
- A flag for the whole node would have kept all leaderships from a new node for hours. Each node instead tells its peers in which ranges it is cold.
