# One throttled prefix slowed all cold reads of a node

**Symptom.** With some objects limited to 20 GETs a second, reads of others went from 35 ms to 2 s, and `status` was silent.

**Cause.** Each 503 shrank the node's one window, down to 1.

**Fix.** A prefix that was throttled or timed out needs a slot of a second limiter for 10 s, and only that one shrinks. Under a limit on the total rate all prefixes move there, and it behaves as the single window did.
A prefix is the directory and three characters, since S3 partitions by name and a table of objects would never learn a million of them.

**Wrong guesses.** At first a prefix's first 503 also shrank the second window. Its successes are too few to balance that, so sporadic 503s would close it.
Separate windows did not suffice for objects that hang: 64 simultaneous timeouts opened the breaker, and a healthy read took 2.4 s. It now ignores the timeout of a request if a later one was served.

**Cost.** One sporadic 503 puts a healthy prefix beside the throttled ones for 10 s.

**Tests.** `TestOverloadedPrefixDoesNotDelayOtherReads`, `TestSporadicThrottlingIsNotReported`, `TestThrottledBucketIsReported`.
