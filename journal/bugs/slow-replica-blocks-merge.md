# One slow disk blocks every merge of its ranges (open)

**Found by** a model-run check of slow disks, during [the fix of repairs](slow-voter-blocks-repair.md).

**How it shows.** One follower's syncs take 600 ms, and both ranges get writes. In a simulated cluster, every attempt of a merge aborts for two minutes. Without the latency it commits.

**Cause.** A merge needs the reports of all replicas, which follow their syncs, and aborts after 2 s without them.

**Why it is open.** The abort is promised, since the right range is frozen while the merge waits.

**Tried.** With a timeout of 30 s the merge commits, but a read of the right range then waits for about six of the slow node's syncs: 1.7 s at 300 ms, 3.7 s at 600 ms and 6.2 s at 1 s, in simulated time.
One slow follower would so stop a range with a healthy majority at each automatic merge, which is worse than a merge that waits.

**Rejected.** Fewer syncs. The report must follow the flush and the checkpoint, since the other nodes destroy their right replicas at `CommitMerge`, and then a WAL sync, by which peers detect a rollback of that checkpoint.

**Test.** `TestKnownIssueSlowReplicaBlocksMerge` in internal/multiraft.
