# `recover range` demanded a choice without a range deletion, and `drop` tore an atomic write

Found by a model-run test on real processes.

**Symptom.** One cycle followed the loss of a majority. The command stopped at uncertain keys, and `drop` kept the delete of an atomic write without its put.

**Cause.** Any unanswered cycle marked the whole range, and `drop` removes puts but keeps tombstones.

**Fix.** An unanswered cycle alone says no more than if it had not run. It marks the range only with evidence: a replica has reported a deletion, or the survivor lacks the last answered cycle, has restarted since, or was suspected by a peer, as the witness records in the bucket show. Points record the absence of reports, so those of 0.4 mark the range as before. `drop` is refused, before any change, if a key group would lose a put and keep another write; `keep` and a repetition of the deletions always remain.

**Rejected.** Dropping such a group's tombstones too would revive keys, and is wrong whether or not there was a range deletion. Hot data does not record which writes were atomic, so the refusal is by key group. Never marking an unanswered range would have removed the question for a survivor that was down.

**Cost.** A survivor that missed a deletion without any of that evidence (cut off for under 500 ms, or during a bucket outage) raises no question after an unanswered cycle, as it never did before one. That is the limit `UnreportedDeletionIsUndone`. `TestDropDiscardsNoLastCopyOfUploadedWrites` now restarts its survivor to get uncertain keys.

**Tests.** `TestUnansweredCyclesAloneNeedNoChoice`, `TestDropLeavesNoPartOfAnAtomicWrite`.
