# An executed range deletion was audited as denied

Found by a model-run check of the clients.

**Symptom.** With TLS, a gRPC `DeleteRange` reached a node just after its restart. It removed the keys, and its only record said `user="" allowed=false`.

**Cause.** The record and the execution each checked the rights. The node confirmed its users between the two checks, for which a call has waited since [an earlier fix](restart-refused-users.md).

**Fix.** The record follows that wait, and a call that is recorded as denied gets that denial. The stream protocol also checked twice, with a possibly blocked log in between, and follows the same rule. RESP checks once.

**Cost.** None. A call that is recorded as allowed can still be denied by a revocation that follows.

**Tests.** `TestEarlyRangeDeletionIsAuditedWithItsOutcome`, `TestCallThatIsRecordedAsDeniedIsNotExecuted`.
