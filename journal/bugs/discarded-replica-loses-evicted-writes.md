# A discarded replica's evicted writes were collected

**Found by** a test of the [export of lost splits](lost-split-reuses-range-id.md) in which the witness wins the election.

**How it showed.** After an undetected rollback, a range split, and its child uploaded and evicted a write. The witness returned with a later term, so that child was exported and discarded.
The export lacked the write, and later cycles dropped the recovery points that named its object.

**Cause.** An export has only hot data. The manifest that is discarded with the replica was the only other reference.

**Fix.** A cycle drops no recovery point while a node reports `writes_lost`, so `recover span` can return to the discarded history. While a node is silent, points beyond `recovery_points` stay too.

**Rejected.** Exporting the cold data, which can exceed the disk. Setting `gc_paused`, which also stops new points.

**Not covered.** Writes that were both uploaded and evicted since the last point.

**Test.** `TestEvictedWritesOfDiscardedReplicaStayRecoverable` in internal/server/node.
