# Routers refused a node of 0.3 that joined after a recovery

**Symptom.** In a cluster that was not finalized, a survivor of 0.4 refused its replacement nodes of 0.3 as replaced, so it forwarded no request to them.

**Cause.** A router refuses a node that reports fewer rebuilds than it knows, unless that is a known member. Release 0.3 reports none, and the router updated its members only at the next recovery.

**Fix.** The handshake also has the next node ID. A rebuild skips the IDs that the old majority can issue, so a node at or above it is a later member.

**Test.** `TestLaterMemberOfPreviousReleaseIsNotReplaced` in internal/routing/router.
