# After a split and a merge, `recover range` put stale values on top of the point

Found by a model-run check of the fixes to recovery.

**Symptom.** A node stopped with hot writes. Its range split, the right half was overwritten and uploaded, and the halves merged. Rebuilt from that node, all 30 keys of the right half had their old values, deleted ones included.

**Cause.** One generation said which of the survivor's writes the point lacks: that of the oldest pending pair in the survivor's span. The left half's pair thus decided for the right half.

**Fix.** The span is divided at the bounds of the pending pairs, of both the point and the survivor, and the sources are chosen for each part.

**Wrong guess.** The earlier fix assumed that the survivor has the boundary of the merge. It does not if it has missed the split.

**Cost.** Up to one more object for each part.

**Test.** `TestStaleSurvivorDoesNotOverwriteThePointAfterASplitAndAMerge` in `internal/operations/recovery`.
