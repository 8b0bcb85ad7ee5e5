# An uncommitted range deletion hid that of the recovery point

**Found by** a model-run check of recovery, on real processes, after the fix of [revived keys](stale-survivor-revives-deleted-span.md).

**Symptom.** A leader logged a range deletion and crashed. The others replaced that entry, deleted another span and stored a point. `recover range` from the old leader brought back its hot keys of that span.

**Cause.** Both deletions had the same number. The point's deletions were compared with the survivor's last number after its whole log, so the survivor seemed to have that of the point.

**Fix.** Each write is compared by the last number before it: applied writes by the applied number, and those of the log tail by the number at their entry. A write that has seen the number of a replaced entry was replaced too, so its outcome is unknown.
Using the applied number for all writes would have been wrong: a committed deletion in the tail would hide the acknowledged writes after it.

**Test.** `TestUncommittedDeletionDoesNotMaskThatOfThePoint` in internal/operations/recovery.
