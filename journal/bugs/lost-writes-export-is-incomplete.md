# The export of lost writes lacked evicted writes, and revived range-deleted keys

Found by a model-run test on real processes.

**Symptom.** After an undetected rollback, the witness's export lacked a write that it had uploaded and evicted, and no point had it. The export had a key that a range deletion had removed, so loading it revived that key. It also replaced a value that was written after the rollback.

**Cause.** The export read only the hot tier, and skipped every command of the log's tail. A replica that crashes holds its last entry as unapplied.

**Fix.** The tail's commands are replayed, and a range deletion removes its keys from the export; a further file lists those deletions. The manifest of the evicted tables is saved beside the export. A task then reads those that no range references, and adds the writes that differ from the cluster's values. It outlasts restarts, and cycles delete no data object while a node reports it.

**Rejected.** Reading the bucket during the export would make the leader's snapshot wait for it (I5), and an outage of the bucket is what leaves a rollback undetected. Exporting all evicted tables would copy the whole data set to one disk.

A first version also listed the range's purges as its recent deletions. An independent check followed the manual, and deleted live keys: purges include span recoveries, imports, and deletions that were not lost.

**Not possible.** An export cannot omit the keys that the cluster has written since. A key with another value looks the same whether that value precedes the lost write or follows it: values carry no version, and the leader keeps no log from before its checkpoint. After a recovery or move the two histories even run at once, so neither write is later. Conditional lines would drop every lost overwrite and still revive deleted keys. So the operator still chooses the lines. Objects that two cycles deleted before the witness returned are gone too; the export then says so.

**Cost.** A cycle with garbage asks every node, and so waits 2 s longer while one is down. A collector of 0.4 does not keep the objects.

**Test.** `TestExportHasEvictedWritesAndOmitsDeletedKeys`, which also has a deletion that was not lost. The script `lost_writes_export_is_incomplete.py` cannot pass: it expects the evicted write while the bucket is down, and the newer value after loading every line.
`TestKnownIssueLoadedExportUndoesLaterWrites` shows the second, and passes if the key is not written again.
