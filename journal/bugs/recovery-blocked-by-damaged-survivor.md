# One damaged hot table blocked `recover range`

Found by a model-run check of the operator's tools.

**Symptom.** Two of five replicas survived with equal logs, and the first had a corrupt hot table. Each repetition of the command failed with that table.

**Cause.** A lost span had one source.

**Fix.** After a failure, the other replicas with the same log are tried.

**Rejected.** Falling back to a shorter log, which would lose writes that the report has not named. For that, the operator stops the damaged node.

**Cost.** None.

**Test.** `TestSurvivorWithTheSameLogReplacesADamagedOne` in `internal/operations/recovery`.
