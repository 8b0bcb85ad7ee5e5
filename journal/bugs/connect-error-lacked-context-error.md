# The error of `Connect` did not match the context's

Found by a model-run check of the clients.

**Symptom.** 79 of 200 calls that timed out did not match `context.DeadlineExceeded`.

**Cause.** The router's timer fired before the context's.

**Fix.** Past the deadline, `Connect` waits for the context to end.

**Cost.** None.

**Test.** `TestConnectErrorMatchesDeadlineOfContext`.
