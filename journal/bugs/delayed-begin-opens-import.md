# A delayed `import begin` opened an import after an abort

Found by a model-run test, on real processes.

**Symptom.** `import begin` timed out, and `import abort` ended. The request then arrived and took a hold, which stopped expiry.

**Cause.** A range refused only the last ID that it had ended.

**Fix.** A range takes a hold only while [the record](../import-record.md) is `beginning`, and only if it has ended no import since it read that. An abort that finds no import stores a record, which refuses the delayed one.

**Test.** `TestDelayedBeginOpensNoImportAfterAbort` in internal/tiering, and `TestBeginImportCannotFollowAnEndOrARecovery` in internal/replication/rangestate.

**Cost.** That of [the record](../import-record.md).
