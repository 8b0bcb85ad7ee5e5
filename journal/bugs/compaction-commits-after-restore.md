# A compaction from before a restore removed restored keys

Found by a model-run check of backups.

**Symptom.** A backup was restored, erased and restored again within one GC epoch, on a slow bucket. Half of the keys were then gone.
With a damaged object in the bucket, the second restore instead kept that object and exited with 0.

**Cause.** Both restores named their objects alike. A compaction that the erasure had started still matched its inputs, and an object of the right name and size was not copied.

**Fix.** `LoadManifest` renumbers the tables' `LastDeletion`, as `RecoverSpan` does, so no earlier edit matches and an upload in progress is hidden.
The record that begins a restore also issues a GC epoch, so each restore has its own object names.

**Rejected.** Raising the descriptor's epoch: a compaction refreshes it. Renumbering alone leaves the damaged object.

**Cost.** A restore that follows `restore --abort` copies all objects again.

**Tests.** `TestLoadManifestSupersedesEarlierCompactionAndUpload`, `TestRepeatedRestoreReplacesDamagedObject`.
