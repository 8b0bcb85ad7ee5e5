# A test of revocation raced with the periodic check of rights

Found by a run of the tests with the race detector at high load.

**Symptom.** `TestAcceptedCommandsEndWithTheirUsersRights` once got `-UNKNOWN`.

**Cause.** It deletes the user while a write is in flight. If the check that runs every 50 ms precedes the response, it cancels the attempt, for which `-UNKNOWN` is correct. A pause of 80 ms before the response reproduces that.

**Fix.** The test runs on a fake clock with an in-memory stream, where no timer fires while a response is being processed. Its cases and assertions are unchanged.
