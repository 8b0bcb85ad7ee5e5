# Exports and recovery points ignored the entries after an unapplied merge

**Found by** a model-run comparison of the five interpreters of a log's tail. It was shown on constructed logs, not on processes.

**How it showed.** A replica stores and acknowledges entries while its apply waits for the checkpoint of a merge, as on a slow or full disk. Its export of lost writes then lacked the later writes of the absorbed
keys, and the range deletions that named those keys or the new epoch. Its report to a collection cycle lacked those deletions too, so a recovery from the point would have brought back their keys without a question.

**Cause.** Both replays continued with the state before the merge, which refuses such entries. Only `recover range` knew of the case, and stops.

**Fix.** After a merge, the replay counts every entry as accepted, except repeated and expired attempts. A deletion is reported with an unknown number, and for one more epoch, since a cycle may have visited only the absorbed range.

**Cost.** An export can hold an attempt that the merged range refused, and that its client repeated elsewhere.

**Test.** `TestExportHasWritesAfterUnappliedMerge` in internal/replication/lastcopy, and `TestReportedDeletionsAreThoseThatApplyWouldExecute` in internal/tiering/gc.
