# A backup lacked the record of an import that began while it ran

Found by a model-run test on real processes.

**Symptom.** `backup create` waited 3 s for the bucket. Meanwhile `import begin --allow-deleted-keys` and `delete-range` ran. After `restore`, no import was listed, so the run with that option began a new one and revived the key.

**Cause.** The backup copied the records only before its snapshot.

**Fix.** It also adds those that are new after its last snapshot. Of two active ones that overlap, the one with the shorter prefix counts; a second test found that the first version restored the earlier one.

**Cost.** One more read of the system range.

**Test.** `TestImportThatBeginsDuringBackupFailsAfterRestore`.
