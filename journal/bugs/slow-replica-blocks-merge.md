# One slow disk blocked every merge of its ranges (fixed)

**Found by** a model-run check of slow disks, during [the fix of repairs](slow-voter-blocks-repair.md).

**Symptom.** One follower's syncs take 600 ms, and both ranges get writes. Every attempt of a merge stopped the right range and then aborted.

**Cause.** A merge needs the reports of all replicas, which follow about six syncs, and aborted after 2 s without them.

**Fix.** The timeout grows with the slowest replica's sync latency. That alone was once rejected, because reads of the right range then waited for those syncs too.
Now the leader that froze the range serves reads until its own node reports, and slow nodes are asked first. No commit is possible before that report. A later leader or process serves none.

The permission to read is held in memory for one attempt, and is granted only while the replica is not frozen. A report needs the applied `Freeze` and revokes the permission first.
So it cannot return after a report: the replica stays frozen until `Unfreeze`, whose new config version refuses that attempt for good. Each read still passes its read round.

| Sync latency | Longest read | Longest write, in simulated time |
|---|---|---|
| 600 ms, with the flush before the freeze limited to 1 s | 0.4 ms | 5.6 s |
| 600 ms | 0.4 ms | 4.1 s |
| 1.6 s | 0.4 ms | 9.8 s |

**Cost.** Writes to the right range wait once, for six or seven slow syncs. Above 1.1 s a sync that nears callers' timeouts, so an automatic merge is refused before it freezes anything. An operator's merge proceeds.

**Rejected.** Fewer syncs. The report must follow the flush and the checkpoint, since the other nodes destroy their right replicas at `CommitMerge`, and then a WAL sync, by which peers detect a rollback of that checkpoint.

**Tests.** `slow_merge_test.go` in internal/replication/multiraft, `TestHistoryIsLinearizableDuringSlowMergesAndLeaderFailures` and `TestFrozenRangeServesReadsOnlyBeforeItsLeaderReports`.
