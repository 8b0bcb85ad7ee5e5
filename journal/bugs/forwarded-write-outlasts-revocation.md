# A forwarded write took effect after its user's revocation

Found by a model-run check of the Redis protocol.

**Symptom.** A follower's outgoing data was delayed by 1.2 s. `user delete` returned without a warning, the operator's `SET` got `+OK`, and the deleted user's `SET` then replaced it, in 5 of 8 trials. That user got `-UNKNOWN`.

**Cause.** A forwarded write arrives under a node's certificate. The leader knows neither its user nor when it was authorized, and [counts the wait](waiting-write-outlasts-its-user.md) only from its arrival. The follower acknowledges the revocation while the write is in transit.

**Attempt.** In a prototype, a node's router put its version of the system state into each attempt of a write. The leader kept the version at which it last saw the users change, and refused older writes on arrival and, one by one, in `FinishLookup`. The test below then no longer showed the bug, and the two tests of `internal/server/node/revocation_test.go` still passed. It ran only in such in-process tests, and did not end the [failures during a rotation](token-rotation-fails-contended-writes.md).

The prototype was not kept. It lacked these parts:

- The version must be that of the authorization. A node checks a running call every 50 ms while its router retries, so the prototype could send a revoked write with the new version. Each attempt must read the version and then authorize, for RESP commands, gRPC calls and range deletions. The test cannot see this, since its cluster has no authentication.
- A stream's handler must overwrite a client's version, and a relay must pass it on.
- The field needs a bit of the condition byte and an offer in the handshake, like `AvoidsBucket`. No stored format changes. Writes from a released node carry no version, so the check by time must stay.
- The system state has no version of the users. A node can skip states, so the version at which it saw the change can be later than the change, and a restart forgets it. The leader would then refuse a sender that has the right users but an older state, perhaps for a whole outage of the system range. A time limit on the refusal would instead admit a write that is delayed for longer.

**Fix.** The node that authenticates a user attaches an `Authorization` to each write: the token's hash, or the certificate's name and time of issue, and the version of the system state, which it reads before it checks the rights. A leader with a newer state checks the rights again on arrival and in `FinishLookup`. One with an older state trusts the sender, so a new token or grant works at a leader that lags. The version only skips the check and refuses nothing, so a retry can keep it, and the users need no version of their own. A stream's handler replaces a client's value, and a relay passes it on.

On three processes with TLS, a proxy held a `SET` until a revocation and the operator's put had returned. The `SET` replaced that value in 8 of 12 trials on `6dae8d5`, and in 0 of 12 with the fix.

**Cost.** With TLS, a write of RESP or gRPC has about 35 more bytes on its way to the leader, and an allocation there. The field is sent only to nodes that offer it. A write that passes through a node of an earlier release has none, and keeps the check by time with both its bugs.

**Tests.** `TestForwardedWriteEndsWithRevocation`, `TestWriteAtLatchEndsOnlyWithItsOwnUser`, `TestForwardedWritesCarryTheirAuthorization` for RESP and gRPC, `TestWriteOfStreamIsReauthorizedOnlyByNewerUsers`, `TestAuthorizationIsSentOnlyToNodesThatOfferIt`.
