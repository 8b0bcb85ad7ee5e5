# Revoked tokens and deleted users worked again after a recovery

Found by a model-run test on real processes.

**Symptom.** A token was revoked and a user deleted. After `recover cluster`, both could write. The same held for a system range that was rebuilt from a node that had missed the change.

**Cause.** Only recovery points held the users, and the newest can be an hour old.

**Fix.** The system leader stores the system state in `nodes/<cluster ID>/state-0` and `-1` after each change of the users, the members or a restore. It reads the slots, then the state, and puts conditionally, so neither a deposed leader nor a late put can store an older state; it replaces the intact slot last, so a truncated put loses nothing. A revoking command waits for that. `recover cluster` takes the newest users, or for an earlier point the intersection with that point's. `recover range` uses the record like a survivor's copy.

**Rejected.** A point after each revocation would drop older points, and fails during `gc_paused`. Objects named by version need listings and deletions. Failing the command in an outage of the bucket would suggest that the revocation is not in effect, and its repetition would find no such user; it warns, and the leader keeps trying.

**Cost.** Two more objects, and eight requests per change. A revoking command waits up to 2 s more. A revocation is still undone if the bucket is down from then until every node that knows of it is lost: nothing records it then. A system leader of 0.4 stores no record.

**Test.** `TestRecoveriesKeepRevocationsThatFollowThePoint`.
