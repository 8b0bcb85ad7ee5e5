# Running go.etcd.io/raft without its clock

**Problem.** A node holds 12,000 groups, and a seeded simulation must replay exactly. The library wants a tick per group and draws its
election timeout from `crypto/rand`.

**Decision.** The library is never ticked. The owner calls `Campaign`, `ForgetLeader` and `SendHeartbeats`. `CheckQuorum` stays on
only because, with time stopped, it makes a replica that knows a leader ignore vote requests. The log lives in the adapter, and the
library is told that each write is stable at once. Durability comes from holding back votes and append responses, the replica's own
included, until the sync.

| Need | Library's way | Why it was not used | Instead |
|---|---|---|---|
| ReadIndex | `ReadIndex` | A sole voter is answered before an entry of its term commits; queued reads survive a lost term; each request broadcasts | A counter in heartbeats, checked by the adapter |
| Step down | Two `MsgCheckQuorum` | Does nothing to a sole voter | Rebuild the library's state |
| Vote requests | Sent before the term is synced | A candidate can win on the others' votes, crash, and win the same term again with duplicated responses | Sent after the sync |
| A member that got its data by a split | Ask for a snapshot again | The snapshot is refused for ever | An empty append, once its heartbeat response shows a commit index inside the log |

These four come from reading the source; each but the second has a directed test.

## Measurements

`go test -bench ReplicateEntry -cpu 1 -benchtime 60000x ./internal/replication/consensus`, on a 32-core EPYC machine that ran other builds.
One 160-byte entry on three replicas, in turn on 12,000 ranges, with message encoding and no I/O. The variants ran alternately.

| Variant | µs per entry | Allocations |
|---|---|---|
| Appends that only carry a commit index are sent | 31.2, 37.7, 36.9 | 177 |
| They are dropped (chosen) | 40.2, 32.6, 31.4 | 144 |

The time difference is within the variation between runs. Dropping them is kept for the messages: four per entry instead of eight.
An idle group holds about 2,150 bytes (`TestIdleGroupIsSmall`), or 25 MiB for 12,000. At over 30 µs per entry the library alone
exceeds the 18 µs per write that G1 allows.

## What the random schedules found

- **Wrong guess: the library never reads applied entries if it is never told of progress.** It reads one after it is created.
  If the log was compacted first, it panicked. The adapter now drains it at once.
- **An election deadlock, in 20 of 5,000 schedules.** A leader commits the end of a joint configuration, becomes a learner and holds
  the longest log. The others missed the commit, still need its vote, and cannot get it. Demoting instead of removing does not help.
  Pre-votes and their responses now carry the committed position. After that, 30,000 schedules passed
  (`go test ./internal/replication/consensus -schedules 30000`).

Seven planted bugs were all caught, but three of them only by directed tests: vote requests before the sync, a read confirmed by an
old heartbeat response, and the missing empty append. The default 300 schedules are no substitute for those.
