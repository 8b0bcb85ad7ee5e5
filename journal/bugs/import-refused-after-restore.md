# After a restore, an import never began in an idle range

Found by a model-run test of the operator's tools, on real processes.

**Symptom.** After `restore` or `recover cluster` had exited with 0, `import run` waited until its timeout, and blamed a restore in progress.

**Cause.** A range logs the end of a restore only at its next read or write. Snapshots did that too; imports did not.

**Fix.** The leader logs it before it takes a hold or loads rows.

**Test.** `TestImportBeginsInIdleRangeAfterClusterRecovery` in internal/operations/recovery.

**Cost.** None.
