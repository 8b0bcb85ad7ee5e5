# `feed read` delivered values that were written after its user's revocation

**Found by** a model-run test of rights, on real processes.

**How it showed.** A consumer caught up from a slow bucket. After `user revoke` had returned, it received 8 of 16 new values.

**Cause.** Only gets and scans were checked again at their completion. A feed's read waited for a permit, and took its view afterwards. Every other method was also checked only on arrival.

**Fix.** The node that authenticated the user checks reads of feeds and snapshots at their completion. The registry checks every read-only method after its handler, so a new one needs no code. The creation and deletion of snapshots and feeds are checked before they take effect, also when gRPC forwards them.
Commands with a ticket need no check, since the change of a user supersedes the ticket. Splits, moves, uploads and collections change no key, and finish. The steps of a recovery that are node methods were [fixed later](range-recovery-outlasts-its-user.md).

**Test.** `TestValueMethodEndsWithItsUsersRights`, `TestMethodThatWaitsForBucketEndsWithItsUsersRights`.

**Cost.** With TLS, each poll of a feed has a second check.
