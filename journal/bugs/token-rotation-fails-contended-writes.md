# Token rotation failed contended conditional writes of other users

Found by a model-run check of the Redis protocol, as a regression of the [check of waiting writes](waiting-write-outlasts-its-user.md).

**Symptom.** 16 clients sent `SET XX` of one key, with 80 ms between nodes. While another user's token was created and revoked about every 1.6 s, 16 of 231 failed after 10 s.

**Cause.** A write behind a latch waits for at least one commit, which is above `maxUncheckedWait`, so it is refused for 3 s after any change of users. Its retry is authorized again, but the leader cannot tell, and refuses it in the same way. The [earlier fix](restarted-latch-skips-revocation.md) covers only uncontended keys.

**Attempt.** A [prototype](forwarded-write-outlasts-revocation.md) refused only the writes that were sent under an older version of the users. These are the failed writes of the test below, over seeds 0 to 9:

| Pause between rotations | Without the prototype | With it |
|---|---|---|
| 3 s | 24 to 27 | 0 |
| 1 s, as in the test | 28 | 0 to 2, in 5 of 10 seeds |
| 0.5 s | 28 | 0 to 15, in 8 of 10 seeds |

A version is not enough. Each change still refuses the whole queue, which takes 1.3 s for 16 writers, and the likely cause of the remaining failures is that a retry loses its position in it.

**Fix.** Each write [carries its user's credentials](forwarded-write-outlasts-revocation.md), and the leader refuses only those that have lost their right. The check by time remains for writes without credentials, and is off without TLS. Since that check no longer empties the queue, the next latch starts a new wait after it: an inherited one would refuse such writes for as long as the key is contended.

On three processes with TLS and the load above, 12 rotations failed 6 of 323 writes on `6dae8d5`, and 0 of 345 with the fix. In two clusters that mixed both, 4 rotations failed 5 and 10.

**Tests.** `TestTokenRotationFailsNoContendedWrite`, `TestChangeOfUsersDoesNotRefuseLaterWritesOfAContendedKey`.
