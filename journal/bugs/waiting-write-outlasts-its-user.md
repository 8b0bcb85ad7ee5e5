# Writes that waited at the leader took effect after `user delete`

Found by a model-run check of the clients.

**Symptom.** 999 conditional writes of cold keys waited for a stalled bucket. `user delete` returned, the bucket resumed 2 s later, and all took effect.

**Cause.** A stream's calls were authorized only on arrival. A forwarding node stops its retries at a revocation, but its last attempt waited at the leader in the same way.

**Fix.** A leader returns a write as retryable if it waited over 50 ms, for a lookup or in the queue of range deletions, and the users changed during that wait or in the 3 s before. The retry is authorized again where the user is known. The 3 s cover a forwarding node that learns of the change later than the leader. A stream's reads are checked again when they complete.

**Rejected.** A check of the call's own user before the proposal misses forwarded and relayed writes, which arrive under a node's certificate. Refusing after every change of the system state would repeat lookups for unrelated reasons.

**Cost.** Slow conditional writes of all users are retried for about 3 s after a change. With TLS, each read of a stream has a second check and an allocation. A write that is in the log still takes effect when the range commits again.

**Tests.** `TestWriteThatWaitsForBucketEndsWithChangeOfUsers`, `TestQueuedRangeDeletionEndsWithChangeOfUsers`, `TestReadOfStreamEndsWithItsUsersRights`.
