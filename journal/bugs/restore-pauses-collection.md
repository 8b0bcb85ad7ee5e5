# A restore paused the new cluster's garbage collection

Found by a model-run check of the operator's tools.

**Symptom.** A backup was taken with `gc_paused=true`, as the manual advises for a slow copy. After `restore --with-settings`, `gc run` was refused and no recovery point held the restored data.

**Cause.** The backup stores all settings, and the restore applied them all.

**Fix.** A restore leaves `gc_paused` as the target has it.

**Rejected.** Leaving it out of new backups would not help existing ones.

**Cost.** None.

**Test.** `TestRestoredSettingsDoNotPauseCollection`.
