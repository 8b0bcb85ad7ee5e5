# Targets

The state of each target. A figure marked 0.3 was measured for that release or an earlier one ([performance.md](../docs/performance.md)), and not repeated since.
The layouts are those of [benchmark.md](../docs/benchmark.md).

| | Target | State |
|---|---|---|
| G1 | Dense: 1,334,000 puts/s at p99 ≤ 20 ms in every steady window; p99 ≤ 10 ms at 667,000 | Missed. In steady windows of 120 s at `100c8ae5`, 667,000 held with a p99 of 33 to 35 ms at 13.4 µs per put, and 800,000 did not hold. Earlier windows of 0.3 at that age had 11 to 27 ms, so **the p99 may have regressed**. In short runs on a young cluster, 667,000 takes 11 to 12.4 µs per put, against 13 to 14 in 0.3, and 900,000 has a p99 of 56 ms or more. The nodes saturate near 1,060,000, with a flat profile ([runs](write-path-runs.md)). Not built: apply straight from frames, commit indexes in the stream, puts without a call each. TLS, gRPC and RESP are not compared with 0.3; the shape `large-values` is 10% slower. |
| G2 | Sparse: 667,000 puts/s | 667,000 at p99 13.6 ms in one young window of 15 s; not shown in steady state. |
| G3 | At 333,000 puts/s: put p50 3 ms, hot get p99 10 ms | 0.3: met in two of three aged runs. |
| G4 | One node fails: stalls of 500 ms (kill) or 1 s; p99 ≤ 20 ms within 3 s and during catch-up | Missed. 0.3: the stall limit held in five of nine faults, and p99 passed 20 ms during catch-up. The new [catch-up](catch-up.md) is measured only at a small size. |
| G5 | Delay at a split 50 ms, at a merge 100 ms | Missed in one steady window: 119 and 132 ms. |
| G6 | 10 PUT/s and 300 background requests/s at G1's rate | 0.3: met at 667,000 puts/s. |
| G7 | Cold get 1.2 GETs; a meter's day 3 GETs | Gets met. A day takes 1.02 GETs on a scaled-down aged cluster, against 3.35 before; not repeated at full size. |
| G8 | Failover under history reads: GET rate ≤ 1.5x, p99 ≤ 2x | 0.3: p99 was 2.07x in one of two failovers. |
| G9 | A year of one range: ≤ 16 runs, ≤ 6x uploaded, bucket ≤ 1.5x | Met in three seeds: 14 runs, 5.13 to 5.64x, and at most 1.45x. Rewrites under a retention above `purge_age` exceed it. |
| G10 | 12,000 replicas: idle 5% of a core and 512 MiB; restart in 10 s; within the memory limit | 0.3: idle CPU up to 6.9%; the rest met. |
| G11 | 600 machines: 667,000 puts/s at 20 ms; a burst of 3,000,000 | Missed. 0.3: 309 ms, and 2,030,000. |
| G12 | 80% of the rate per node from 6 to 96 machines | Missed. 0.3: 75%. |
| G13 | G1 and G3 after 600 million puts; an hour within 1.25x | Missed. 0.3: 667,000 held in one of three runs. |
| G14 | Reads at 33 GB cold a range | 0.3: met. |
| G15 | Evening peak: p99 ≤ 1.5x, no stall over 250 ms | 0.3: stalls met, the ratio in two of four runs on six machines. |
| G16 | Gray failures: p99 ≤ 1.5x | 0.3: missed in 4 of 21 runs on one machine. |
| G17 | Batch jobs: p99 ≤ 1.5x | Missed for scans in one run (4.98x). A limit by their measured effect, on the unmerged branch `scan-share`, gave 1.21 to 1.38x. Not measured for imports. |
| G18 | 96 machines: 10,000,000 puts/s at 100 ms | 0.3: 13.9 million in one step of 60 s on a young cluster. |
| G19 | Recovery of 12,000 ranges from the bucket in 5 minutes | 0.3: met. The new check of 6 million objects adds 38 s of waiting and 68 s of CPU in simulation; not measured on real processes. `recovered` is printed only after a HEAD of each object, about 4 minutes per million by calculation; the cluster serves meanwhile. |
| G20 | Light load on 75,000 ranges: 100 µs per put; an idle node 1.5% of a core | Missed. 30 nodes took 453 and 499 µs per put in two runs, not profiled, although six fell from about 420 to 136-194 ([wake-ups](wake-ups.md)). An idle node takes 1.7%. |
| G21 | 200 bytes between zones per put | Missed: 214 bytes with zone-local ingest, of which replication is 193, in one run ([figures](zone-traffic.md)). |
| G22 | 5.5 and 3.7 bucket bytes per real reading | Met: 3.78 to 4.07 and 1.57 to 1.70 bytes. |
| G23 | Cold scans: 1.5 million rows/s for one caller | Single runs: Go 2.3 million, command line 1.4 million, the bucket 2.15 million per core and 0.29 GETs per meter-month. Missed: gRPC 0.68 million, and 0.76 on the branch `scan-share`; Parquet 0.94 million per core; the rate under G17. |
| G24 | A named snapshot within 60 s under load | Published in 14 and 17 s. The slowest put took 104 and 313 ms, so one of two missed. 30 nodes with 75,000 ranges and one down pass only in simulation. |
| G25 | Atomic, newest-wins reports at 80% of plain puts | Built; not measured in the dense layout. One small run took 3% to 5% more server CPU per put, and a kill stalled a range for 183 ms ([runs](atomic-writes.md)). [Python](python-package.md) reached 90% of its plain batches. |
| G26 | A change feed with a lag of 250 ms | Missed at 667,000 in one run: a consumer adds 1.8 µs, catches up at 757,000 changes/s and lags by 25 s, of unknown cause. At 20,000 puts/s the lag is 220 ms ([feed](change-feed.md)). |
| G27 | Import at 500,000 rows/s per core | 790,000 and 840,000 rows/s per core at 10 and 100 million rows, before the columnar codec, one run each. The command peaks at 435 and 495 MiB, the leader without a memory limit at 497 and 1,175 ([import](import.md)). No gRPC or Python calls. |
| G28 | 4,170,000 puts/s on 24 machines, with the loss of a zone | Not measured. `tools/fleet` has been rehearsed on loopback, and [the questions](scale-out.md) are written down. 600 local nodes have not been run. |
| G29 | A node replaced in 15 s; a collection cycle at 2.5 PB in 10 minutes | The cycle is met in simulation: 3.5 minutes of requests and 175 MB. A replaced node with 10 GB was redundant again after 10.8 s, in one run. |

## Other goals

| Goal | State |
|---|---|
| No known loss | The fixable losses of 0.3 are closed, and the rest are [limits](../docs/guarantees.md#limits-of-the-fault-model). **One wrong answer is open:** a feed can skip changes after `node confirm-disk --accept-data-loss` (`CrashAfterAcceptedLossHidesFeedGap`). An epoch in the range log and the cursor would probably fix it. |
| Rolling upgrade: no error, no stall over 1 s | Met with the real 0.3: the longest call took under 100 ms on 3 nodes and 502 ms on 30. The Kubernetes steps have not been run. |
| Overload at three times the peak: no election, no unknown outcome, 80% of the peak | Met in 40 of 40 simulated schedules for the Go client. RESP and unary gRPC still have unknown outcomes. |
| Legal input stays within `--memory-limit` | Missed at 128 MiB, for values of 4 MiB and for 1,000 busy Redis connections. Caches follow a lowered cgroup limit only after a restart. |
| A slow request is logged with its phases | Built. |
| S3 behaviours | Built against `s3sim`. The error codes of KMS and directory buckets are not confirmed from Amazon's documentation, and unsorted listings are untested. |
| Short manual | Rewritten, with a tutorial and a glossary. No new reader has followed it. |

## Leads without a test

- Lost nodes can acknowledge writes on a lease from before the watch of `recover range`. That is the documented loss of a majority.
- With a clock far ahead, boot objects could expose a stale witness in [some cases](bugs/equal-terms-hide-rollback.md) that now count as a limit.
- In the simulator, a restored node with replicas whose witnesses are down would exit as a copy, as documented, and `handleExit` would reject that. No seed has shown it.
- On a throttled and failing bucket without the system range, [leases lapse more often](bugs/claim-renewals-starve-leases.md) than in 0.3.
- After `recover range`, `feed list` shows a feed as active although every read is a gap.
- `status` does not warn of an import that stays open, and so suspends retention.
- Manual splits, and automatic ones whose leader is below its disk limit, reserve no space for the new checkpoints of a [full node](disk-limit.md).
- Two checks of feeds are weak: the fault test cannot detect a surplus deletion, and the simulator allows but does not require the tombstone of a failed deletion under an import.
- The RESP tests of large writes and of stops run without the pause monitor, so they no longer detect a false pause.
- A full restart with 75,000 ranges still stalls ranges for seconds.
- `TestStaleStopObjectLosesNoWrite`, `TestAbstentionEnds` and `TestRecoveryKeepsWritesOfMajorityThatReturnsBeforeFence` failed when two idle tasks were added to each node. The cause is not known.
