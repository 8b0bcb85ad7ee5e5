# Retention

## Problem

Nothing expired, so the bucket grew for ever. Meter keys start with the meter, so removing a year takes a range deletion for each meter and then a rewrite of all cold data.
Entries have no timestamps, but runs are ordered by age, so the oldest ones can be dropped whole.

## Hot copies

Replicas evict independently, so an expired value can still be in a hot table or a follower's memtable.

| Option | Result |
|---|---|
| Evict everywhere first | A replica that is down stops expiry. |
| A hot range deletion | It also hides newer writes. |
| One hidden generation for the range | After a merge, one table can hold an expired half and a pending half. |
| A lowest visible generation for each span (chosen) | Reuses `deletion.Map`, which already splits and merges. |

Two other paths could have contradicted an expiry, and each has a test. Repair copied all hot data of a span into the rebuilt table, including older generations, which then outlived their own reference.
A conditional write could succeed on a value that expired during its lookup.

## Time

References first recorded the flush time by one node's clock. A clock that was a year behind would have made new data a year old.

| Option | Result |
|---|---|
| The logical clock of deduplication | Never behind, but one clock that was ten years ahead stops expiry for ten years. |
| Count elapsed time in the system range | Immune to all clocks, but downtime accumulates, and times mean nothing in a restored cluster. |
| A majority's clocks | One wrong time server steps them all, and would delete everything. |
| The same, with each node's steps as uncertainty (chosen) | Safe unless a majority starts with the same wrong time. A correction above 10 minutes needs a restart. |

Lowering times that lie in the future was rejected: a majority that starts behind would lower all times, and the correction would then expire all data.
The tolerance was first one hour. The simulator's step of exactly one hour showed that keys are then late by the whole tolerance, so it is 10 minutes.

## Compaction

Size-tiered compaction joins runs of any age, and `purge_age` joins all of them twice a year, so under a year's retention no table would ever expire.
Runs are now joined only within a fifth of the duration. Skipping full rewrites would have broken `purge_age`, so they write one run for each age group, in one atomic edit, and keep each key only in its newest group.
That reads the newer groups once for each older one.

The first design joined any runs within that distance of each other. It passed a short test on one seed, and failed three years: a merge pairs runs by depth, so each daily split and merge
shifted one side's ages against the other's, until no two runs could be joined. Windows are now fixed intervals, the same in all ranges, and `AlignRuns` regroups references by them without a rewrite.
The two changes were measured only together.

| `TestDailyRetentionLevelsOff` | Sliding windows | Fixed and aligned |
|---|---|---|
| Most runs, 5 × 30 days, `purge_age` of 15 days | 21 | 14 |
| Most runs, 3 × 365 days | 24 | 14 |
| Peak bucket in years 2 and 3 | 90 and 89 MB | 91 and 95 MB |
| Bytes uploaded per byte first uploaded, 3 × 365 days | 7.96 | 7.84 |

With 30 days and sliding windows that last figure was 3.35 when `purge_age` never came due (3 periods), and 5.88 with one of half the retention (5 periods).

### Where the rewrites came from

A log of every compaction step showed two causes besides the purge itself.

- **Leftover runs.** A window ends with runs of very different sizes, which never have the best growth factor. They kept most of the 13 runs, and the open window was rewritten in the few that remained. A range at its limit now joins a closed window first.
- **Purges out of phase.** All outputs of a compaction inherited the oldest epoch of any input, so a part that one purge had skipped started the next one early: twice as many as `purge_age` needs. An output now inherits only from inputs in its span that lie above older data.

| 3 × 365 days, one run each | Before | Both changes |
|---|---|---|
| `purge_age` of 180 days | 8.05 | 7.75 |
| `purge_age` of 730 days, where only the first change acts | 7.25 | 5.63 |

Another run of the first row stood at 7.2 when it was stopped on day 885, so its gain is within the noise. Starting purges at 29/32 of `purge_age` and extending them to the range's end gave 7.7 on day 870.

A throwaway model on run sizes compared binomial, sum and entropy rules, lazy joins, and limits of 13 to 15 runs. In steady state they reached 4.6 without purges, and none less than 6.8 with them.
Purges cost 2.5 to 2.7 there: data lives for 400 days, and at the job's rate of corrections every table hides a value. Skipping unchanged tables would help only in the test, which has a thousandth of the corrections.

A three-year run takes about 15 minutes, and with `GOGC=400` it took 20 GB of memory.

## Planted bugs

A fifth of the simulator's seeds set rules. It found visible hot copies after 322 seeds, the removal of the newest run after 2, and trust in stepped clocks after 3.

## The mechanism as built

Each [reference](../docs/tiering.md#the-manifest) bounds the times at which its entries were first uploaded. A leader checks its ranges every minute, or 20 times in a shorter duration,
confirms the rules with the system range, and proposes `ExpireData`. That cuts the prefix out of each expired reference that has no older one below it.
It also hides the hot copies: reads of the prefix skip the generations up to the newest expired one.

Compaction ends a table where the duration changes, and joins runs only within fixed windows of a fifth of it. At the run limit, it first joins the runs of a window that has ended. After a merge of ranges, `AlignRuns` regroups the references by window.
A rewrite of all runs, such as `range compact`, leaves one run for each window, without overwritten values or tombstones.

## Three years

The [G9 workload](../docs/tiering.md#measured-cost) for three years with one year's retention, in simulated time:
`go test ./internal/tiering -run DailyRetention -v -timeout 0 -retention-days 365 -retention-periods 3`. It also checks both bounds above every hour.

| Peak, at 1/1,000 of the size | Year 1 | Year 2 | Year 3 |
|---|---|---|---|
| Bucket, with garbage | 72 MB | 87 MB | 85 MB |
| Replicated state, with the manifest | 223 kB | 279 kB | 258 kB |
| Indexes and filters | 1.29 MB | 1.56 MB | 1.54 MB |
| Runs | 14 | 14 | 14 |

In this one run, each byte was uploaded 7.75 times, above G9's target of 6, because the default `purge_age` of 180 days rewrites data two or three times before it expires.
With `-purge-age 17520h` the figure is 5.63. If deleted and overwritten values may stay until they expire, set `purge_age` to twice the longest retention.
