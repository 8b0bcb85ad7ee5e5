# A copy of a stopped cluster deleted the original's cold data

Found by a model-run check of the known bugs.

**Symptom.** A test copy with the bucket's credentials started while the original was stopped. It took over, deleted its own keys and collected their objects, which the original still referenced.

**Cause.** A move and a copy of a stopped cluster are the same events, and the takeover gave both the right to delete everything.

**Fix.** Before its first token, a moved cluster pins the current GC epoch. Cycles keep all data objects up to it, and all overflow objects, until an operator runs `gc unpin`.
The original exits as before, and is whole after the steps of a return to snapshots.

**Rejected.** Pinning the last recovery point misses later uploads. A release after some time only moves the loss. A release by `gc run --grace 0s` is what the copy's user runs anyway.
No automatic release is safe: the erasure of removed values after a move and the original's references demand opposite results from the same events, so only an operator can tell.

**Cost.** After a move, removed values from before it stay in the bucket until `gc unpin`. `status` shows `objects_pinned`, and `gc run --grace 0s` exits with 1 instead of claiming an erasure.
The system state has one more field. Two tests that collect in a moved cluster, and the simulator's final check, now unpin first.

**Still open.** A copy with the original's addresses, host names and paths does not count as moved. It sees what a restart of all nodes sees, after which garbage must be collected unattended.

**Tests.** `TestCopyKeepsObjectsOfStoppedCluster`, `TestMovedClusterCollectsNewObjectsAndUnpinnedOnes`; `TestKnownIssueIdenticalCopyCollectsObjects` is expected to fail.
