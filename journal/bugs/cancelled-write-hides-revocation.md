# Writes that a revocation cancelled were reported as unavailable

**Found by** a model's reading of the servers. It was shown by tests, not on real processes.

**Symptom.** The keys of a gRPC `BatchWrite`, and `DELRANGE` and `DELPREFIX`, got a retryable refusal instead of the denial.

**Cause.** The router reports a cancellation without its cause. Only the error of a whole gRPC call, or of a pipeline's step, was replaced.

**Fix.** `auth.AdoptDenial` replaces the refusal by the cause. A write that may have had an effect keeps its outcome.

**Tests.** `TestCancelledBatchWriteReportsRevocation` and `TestAcceptedCommandsEndWithTheirUsersRights`.
