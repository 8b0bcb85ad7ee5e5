# A witness deleted the last copy of lost writes

**Found by** a model-run check of the witnesses' exports, on real processes.

**How it showed.** A node served from an old copy, and its witness stayed down until a repair had replaced its replica. On its return, the witness removed that replica without an export.

**Cause.** Only appends and snapshots were compared with the committed entries, and a former member receives neither.

**Fix.** Before it is removed, a replica without a leader asks its range's leader for the first entries of the recent terms. If they conflict, it exports its hot keys first, and stays until that has succeeded.

The first fix removed the replica anyway if no leader answered within 2 s, or if another range owned its first key. Now:

| The comparison finds | The replica |
|---|---|
| No answer | Stays, and asks again |
| No answer, while it blocks a later member of its range or a snapshot | Is exported and removed, since a range may need that replica to elect a leader |
| Another range | Is treated as [merged away](merged-range-is-not-exported.md) |

An export after every timeout was rejected: each failover during a node's return would leave copies of hot data that only an operator deletes.

**Cost.** One call for each replica that has missed its removal, repeated while its range has no leader.

**Tests.** `TestWitnessSavesLostWritesOfReplicaThatRepairHasReplaced` and `TestReplacedWitness...` in internal/server/node.
