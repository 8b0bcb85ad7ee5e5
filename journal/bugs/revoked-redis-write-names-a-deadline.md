# A Redis write that a revocation cancelled reported "no result before the deadline"

**Found by** a model-run check of revocations.

**Symptom.** `SET` and `DEL` had that message long before their deadline. Their status was right.

**Cause.** The [first fix](cancelled-write-names-a-deadline.md) missed the pipeline's periodic check of rights, which called `Cancel`.

**Fix.** It calls `InterruptOperation`.

**Test.** `TestRevokedWriteInFlightIsReportedAsCancelled`.
