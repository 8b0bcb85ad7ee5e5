# A deleted user's conditional write overwrote a later value

Found by a model-run check of the servers, as a gap in the [check of waiting writes](waiting-write-outlasts-its-user.md).

**Symptom.** `SET k XX` of a cold key waited for a stalled bucket. After `user delete`, another user put `k`. The key then had the deleted user's value, in 3 of 3 runs.

**Cause.** The put replaced the latch, and the new one finished from the memtable. Only the completion of a lookup in the tables checked for a change of users.

**Fix.** A latch keeps its start time when it is replaced, and the check is in `FinishLookup`, where every latch ends. It so also covers unconditional writes behind the latch, and the wait for earlier entries to commit.

**Rejected.** A second check where the latch is replaced would miss the wait that follows it.

**Cost.** For about 3 s after a change of users, writes that wait over 50 ms at the latch of a hot key are retried too.

**Test.** `TestOvertakenWriteEndsWithChangeOfUsers`.
