# A witness that returned after a rollback stopped its range, or reported nothing

**Found by** a model-run check of the disk fixes, on real processes.

**How it showed.** A node served from an old copy while its witness was down. When the witness returned, the node retired, and the other two served nothing.
If the witness had crashed within 200 ms of the lost writes, nothing retired, health stayed `ok`, and the range stopped at the next failure.

**Cause.** The witness had committed entries at indexes that the new leader had filled differently. It acknowledged its commit index without comparing terms, and rejected every later append, in a loop with the leader.

**Fix.** A follower compares the terms of an append with its committed entries. A difference that both sides have committed is proof of a loss, whatever positions were saved.
A snapshot brings the first entries of recent terms for the same comparison; the first version lacked them, and replaced such a witness silently.
The replica then acknowledges nothing, does not campaign and asks for a snapshot. Before it takes one, it writes `ROLLBACK`, which gives `writes_lost`, and exports its hot keys and the writes in its log to `lost-writes/`.

**Rejected.** A snapshot without the export: the replica is the last copy of acknowledged writes. Retiring the witness: with the rolled-back node gone, that leaves one voter.
The repair of damaged replicas: it is a range method, which the leader cannot serve without the witness. Counting a leader's uncommitted entries as proof: a deposed leader can differ legally.

**What stays unreported.** A witness stores a commit only with later entries. If the rollback loses just the last write, all three disks are as after a write that was never acknowledged, so no report can be right in both cases.
The starts of the last eight terms are kept, so a witness that needs a snapshot after more elections than that compares nothing.

**Cost.** One comparison for an append at or below the commit index. A flag in rejections, up to eight positions in each checkpoint and snapshot, and a directory that only an operator deletes.

**Tests.** `TestReturningWitnessSavesLostWritesAndRejoinsRange`, `TestSnapshotExposesLostWritesOfWitness` and `TestFaultModelLimitRecentRollbackIsUnreported` in internal/server/node.
