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
| A learner's log as the floor | It cannot campaign, so no candidate might reach it. |
| Floors in memory, with the disk unconfirmed until all are reached | One orphaned replica would turn every later crash into a power loss. |

**Cost.** One call and three syncs for each peer after a reboot. If the voter with the longest log confirms and then fails before an election, the range waits for it; `status` then names `node confirm-disk`.
The node cannot tell that case from a rollback. The checkpoint store has a new record (data directory version 3).

**Not covered.** With five replicas, two disks restored together confirm each other. While the third holder of a write is away, that equals a power loss, after which four of five must serve.

**Tests.** `TestRollbackWithinPeersRecordLosesNoWrite` and `TestOperatorEndsWaitForAbsentVotersLog` in internal/node.
