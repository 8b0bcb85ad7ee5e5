# A delayed `import abort` ended a later import

Found by a model-run test, on real processes.

**Symptom.** `import abort` timed out, `import begin` succeeded, and the abort's request arrived. A run then revived keys that were erased after that begin.

**Cause.** The begin adopted the ID of the open import and logged nothing, and the end named only that ID. The Go client's abort also went on after its cancellation.

**Fix.** An abort first ends [the record](../import-record.md), so a later begin gets a new ID. A begin changes even an open record, which refuses a delayed change of it. Each step checks for cancellation after it has read the record.

**Test.** `TestDelayedAbortEndsNoLaterImport` and `TestCanceledAbortEndsNoImport` in internal/tiering.

**Cost.** That of [the record](../import-record.md).
