# An open import survived a recovery, and revived keys

Found by a model-run test, on real processes.

**Symptom.** After `import begin`, an erasure and `recover span` or `recover range`, `import run --allow-deleted-keys` exited with 0, and the erased keys were back.

**Cause.** A recovery removes the holds. The run took the span for one that was never held, and the flag allowed a new hold.

**Fix.** An `open` [record](../import-record.md) without all its holds has failed, and refuses every begin and run until `import abort`. `recover cluster` adopts the records, so the same holds there.

**Test.** `TestRecoveryFailsOpenImport` and `TestDelayedBeginHoldsNoRecoveredSpan` in internal/operations/recovery.

**Cost.** That of [the record](../import-record.md).
