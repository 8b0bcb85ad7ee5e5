# The expiry of restored keys hid the hot copies of newer uploads

Found by a model-run check of the operator's tools.

**Symptom.** A restored key expired. A key of the same range that was seconds old was then read from the bucket, and could not be rebuilt when its object went missing.

**Cause.** A restored reference kept the source cluster's `NewestGeneration`, so its expiry raised the range's floor over all sealed generations.

**Fix.** `LoadManifest` resets both generations of a reference, through `Manifest.RecoverSpan`.

**Cost.** None. The references that an earlier release has restored keep their generations until they expire.

**Test.** `TestExpiryOfRestoredKeysLeavesNewerHotCopies`.
