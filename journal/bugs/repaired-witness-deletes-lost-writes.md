# A witness deleted the last copy of lost writes

**Found by** a model-run check of the witnesses' exports, on real processes.

**How it showed.** A node served from an old copy, and its witness stayed down until a repair had replaced its replica. On its return, the witness removed that replica without an export.

**Cause.** Only appends and snapshots were compared with the committed entries, and a former member receives neither.

**Fix.** Before it is removed, a replica without a leader asks its range's leader for the first entries of the recent terms. If they conflict, it exports its hot keys first, and stays until that has succeeded.

**Not covered.** The replica does not wait for a leader that fails to answer within 2 s, since the range may need this node for a new member. It also proves nothing if another range now owns its first key.

**Cost.** One call for each replica that has missed its removal.

**Test.** `TestWitnessSavesLostWritesOfReplicaThatRepairHasReplaced` in internal/node.
