# An automatic merge removed a boundary that had just become manual

Found by a model-run check of splits, merges and moves.

**Symptom.** `range split` at an existing automatic boundary exited with 0, and a merge that was already in progress then removed the boundary.

**Cause.** Only the left leader tested `IsManualBoundary`, before `PrepareMerge`. `SetManualBoundary` changed no version, so the right range still accepted `Freeze`.

**Fix.** The entry now raises `ConfigVersion`, which `Freeze` compares. It does so only with the new flag `FencesMerges`, because old entries must replay as before.
`range split` commits it even at a boundary that is already manual, which also cancels a delayed `range merge`.

**Rejected.** Refusing an automatic `Freeze` at a manual boundary would not have covered that delayed manual merge.

**Cost.** One log entry for each key of `range split` that is already a boundary.

**Test.** `TestAutomaticMergeKeepsBoundaryThatBecameManual`.
