# `recover range` refused during a merge

**Found by** a model-run check of the simulator: seed 73897716940 at `911430a`.

**Symptom.** The command failed with "range 1000260 has a leader, so some of the nodes run", although all of that range's nodes answered.

**Cause.** Two voters had applied the merge, and had tombstones for its right side. The third still led that side. A leader without a quorum passed for proof that a silent node runs.

**Fix.** A surviving leader counts as such proof only if its range has a node that does not answer.

**Test.** `TestLeaderOfMergedRangeDoesNotStopRecovery` in internal/operations/recovery.
