# `recover range` revived keys after an uncommitted snapshot, feed or import entry

**Found by** a model-run comparison of the five interpreters of a log's tail.

**How it showed.** A deposed leader was the only survivor. Its log ended with an uncommitted snapshot barrier and some puts. The other replicas had since deleted one of those keys, overwritten another,
and stored a recovery point. The recovery succeeded without a question, and both keys had the survivor's old values.

**Cause.** Writes after a seal count as newer than a point with the same generation, so a recovery asks the operator about a seal whose commit it cannot prove. It looked only for the `Seal` command.
`SnapshotBarrier`, `StartFeed` and `EndImport` seal too. It takes a point whose log history does not reach back to the entry, as after ten changes of the leader, or a point of release 0.4.

**Fix.** The replay reports a seal whenever an entry has raised the open generation, whatever the entry is.

**Cost.** Such a recovery now needs `--uncertain-keys`.

**Test.** The three new cases of `TestUncommittedSealDoesNotPutWritesAboveThePoint` in internal/operations/recovery.
