# The repeat of an interrupted import revived keys

Found by a model-run test, on real processes.

**Symptom.** `import run --allow-deleted-keys` was killed while the ranges released their holds. The same command exited with 0, and brought back keys that were erased after `import begin`.

**Cause.** The repeat completed the end, and began a new import, to which the flag applied again.

**Fix.** [The record](../import-record.md) is `finished`, with the hash of the input, before any hold is released. The repeat only releases the rest. If none is left, it is refused, and says that the import has finished.

**Test.** `TestRepeatOfInterruptedLastStepRevivesNoKey` and `TestRepeatOfFinishedImportNeedsNewBegin` in internal/tiering.

**Cost.** To load the same rows again after a deletion, an operator must run `import begin` first.
