# A deleted user's accepted calls kept their rights

Found by a model-run check of the clients.

**Symptom.** A waiting gRPC `Get` returned a value that was written 30 s after `user delete`. Of a pipeline of 4,000 `SET`s, 3,927 took effect after it.

**Cause.** Rights were checked once, and the node then ran and retried the requests under its own certificate.

**Fix.** Rights are checked when a request starts, every 50 ms while it lasts, and after a read. A write that may have had an effect keeps its outcome. `AUTH` ends a batch, so a batch has one caller.

**Rejected.** The periodic check alone lets a read return a value that was written just after the revocation.

**Cost.** With TLS, one or two more checks for each request. A write that is being retried can still take effect for 50 ms.

**Tests.** `TestAcceptedCallEndsWithItsUsersRights`, `TestAcceptedCommandsEndWithTheirUsersRights`.
