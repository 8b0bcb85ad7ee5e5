# One rolled-back disk of three lost an acknowledged write

**Found by** a model-run check of the documented limits, on real processes.

**How it showed.** With one node lagging, a second rebooted on a snapshot from just before a write. The third confirmed that disk and was then cut off or killed.
The other two elected a leader without the write, and health stayed `ok`.

**Cause.** Peers record a node's WAL position from its frames, and save it every 200 ms. A leader also counts its own sync before any frame announces it, so even a peer that never crashed had no record of the write.

**Fix.** The voters' logs are exact. Before a peer counts as a witness, the rebooted node fetches the term and last entry of each of its replicas. These floors are stored until the local log reaches them,
since after a crash the machine confirms the disk without peers. A replica votes only after its floor's term, and only for a log that reaches its floor.
Floors are kept by range, so they also bind a replica that the rollback erased and a vote request creates again. A machine that did not reboot has the exact position and needs none.

**Rejected.**

| Option | Reason |
|---|---|
| Saving positions more often, or a second sync for each write | The leader's own sync is still unannounced when the client is answered. |
| Retiring a node that is behind a voter's log | Every node that was down is. |
| A leader's last entry as the floor | Its uncommitted tail would stop the range if it failed next. It sends its commit index. |
| The tail of a learner as the floor | It cannot campaign, so no candidate might reach it. |
| Floors in memory, with the disk unconfirmed until all are reached | One orphaned replica would turn every later crash into a power loss. |

**Mistakes of the first version,** which a model-run check of this fix showed on real processes:

- It trusted the local descriptor. After a move within the rollback, the old voters confirmed the disk, and only the new one had the write. The answers now carry members and tombstones.
  If they show newer members, the replica votes for nobody until enough of those have answered or a leader has brought it up to date.
- It took the highest answer. With five replicas any three suffice, so the floor is now the lowest that a sufficient set gives, and later answers lower it.
- A replica with a lost table file gave its uncommitted tail, and the range waited for ever. It now [replicates that tail](damaged-witness-hides-write.md).

Simulator seed 7169 of `0cbf22f` then found that a confirmation which took effect after its request had ended left the floors in place, and that a blocked voter without data was not reported.

**Cost.** One call and three syncs for each peer after a reboot. If the voter with the longest log confirms and then fails before an election, the range waits for it; `status` then names `node confirm-disk`.
Without further witnesses, the node cannot tell that case from a rollback. The checkpoint store has a new record (data directory version 3).

**Not covered here.** [Two disks of five](rollback-of-two-of-five-disks.md) that are restored together.

**Tests.** `TestFloorCoversEveryMajorityOfNewestMembers` in internal/replication/multiraft; `TestRollbackWithinPeersRecordLosesNoWrite`, `TestDamagedReplicaWithLongestLogBlocksNoElection` and `TestOperatorEndsWaitForAbsentVotersLog` in internal/server/node.
