# A lease for the fence

## Problem

The fence of a recovery, and the foreign token that exposes a copy, took effect only when a survivor's heartbeat or the system leader's renewal arrived.
Until then removed voters, a fenced cluster or restored snapshots answered with old values and acknowledged writes. [recovery.md](recovery.md) and
[cluster-copies.md](cluster-copies.md) had rejected a lease and a read at the start; this reverses both.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Read the owner record once, at the start | Misses nodes that were paused or partitioned. |
| Every node polls the record | 120 GETs/s at 600 nodes, and only the system leader has the log that says whether a token is foreign. |
| Serve when neither the bucket nor the system range answers | Removed voters of any range would serve during a bucket outage. |
| Require the bucket | Breaks P5. |
| A lease from the system leader, or else from the record | Chosen. It gives up service during an outage of both. |

The record holds each node's disk position, because a user range of restored snapshots can elect a leader while their system range has none.
That makes it 114 bytes for 3 nodes and 14 kB for 600.

The 15 s are a sum on paper: during a bucket outage a lease is up to 8 s old when the system leader fails, and a lost call, the node's own read and the new leader's read take 2 s each.

## Cost

All processes are killed and started at once, in simulated time, with one range of user keys. Single runs; the client's backoff rounds the figures.

| Time to the first read | Before | With the lease | GETs |
|---|---|---|---|
| 3 nodes | 0.36 s | 1.08 s | 4 |
| 600 nodes | 0.36 s | 0.87 s | 5 |
| 3 or 600 nodes, bucket down | 0.36 s | 2.08 s | 36, 60 |

With the bucket up, the difference is the wait for the system range's first answer, at 0.87 s. Each recovery takes up to 16 s longer.

## Wrong guesses

- The wait first preceded the second survey of `recover range`. New nodes joined the rebuilt system range meanwhile, and the survey took them for lost nodes that run.
- A backup test began to fail, and I blamed a missing owner record. The test dropped whole frames, with the messages of a healthy range, and failed on 9 of 30 seeds without the lease too.
- Making the machine's record wait 2 s for the bucket crossed the 1.5 s after which an unconfirmed node surveys the cluster: 600 nodes each called all others. That delay is now 2.5 s.

## Leases that were lost needlessly

A review found four faults. Each was shown in simulated time, and has a directed test.

| Fault | Change |
|---|---|
| During a bucket outage, forwarded cold reads filled a node's connection to the system leader, and its renewals timed out in the queue. 200 Redis connections with 1,000 pipelined reads each did not cause that on real processes. | `kv.Method.IsUrgent`. A second router would cost the leader another connection per node. |
| Without the system range, a bucket latency of 2.5 s stopped every node: reads had 2 s, and alternated with calls of up to 8 s. | Each source has its own task and its own doubling timeout. |
| Without the system range, a damaged record stopped every node, although a deleted one did not. | It counts as missing after 6 s. Doing so at once would give removed voters a lease after one truncated PUT. |
| `status` did not show that nodes refused every request. | `lease_missing` |

Three real processes, before these changes, kept their leases through an upgrade from `bc0087f` with the bucket down and, under load, through a corrupt or deleted record,
1 request/s, a median latency of 2 s, a hanging bucket with each node paused in turn, and 403s with one node down, full disks and a restart of the others.
A paused leader seemed to end all leases in simulated time, but `PauseNode` alone leaves a node's streams answering heartbeats.

## The old machine of a moved node

A directed test showed the stale read. It needs an operator's confirmation of the moved node, since after the voters' confirmation every majority has a witness.
The boot object came too late, because a moved cluster owns its bucket only after 30 s. `node confirm-disk` now stores a resume object, which a copy may write too (I14).

## Retention rules after a restore

| Option | Result |
|---|---|
| Adopt and apply them | A year-old backup with a rule of 365 days would be emptied. |
| Adopt them if they remove nothing | A cluster in its steady state always has expired keys. |
| Adopt them paused | Chosen. Compactions still keep to the rules' windows, so the pause does not prolong any key's life afterwards. |
