# A witness that had been down for over 30 s had no veto on its return

**Found by** a model-run reading of [the check of connections](stopped-witness-stalls-uploads.md), and shown by a test in the simulated cluster.

**Symptom.** The only witness with the real bucket returned after 50 s, with 6 s of latency. An upload to a copy of the bucket committed 5 s later.

**Cause.** A request that timed out because the node was down made it silent, like one whose bucket hangs. It stayed so until a request had succeeded.

**Fix.** A failed request makes a witness silent only if it was connected at the start and at the end. One that is down is skipped by the checks of heartbeats and connections, which end with its return.

**Cost.** A witness that returns with a hanging bucket pauses commits once for 30 s.

**Test.** `TestSlowWitnessWithoutHeartbeatsHasVeto`, whose bucket is now slow before the witness returns.

The fix changed the schedule of `TestLeaderUploadsOverflowTablesFromThrottledBucket`, in which the bucket then refused all attempts of one put for a minute. One of 40 schedules failed, both with and without the fix. That test now repeats a throttled upload, within its unchanged limit of 2 minutes.
An independent check found that the test then passed with its original bug, so it now also limits the GETs of overflow objects.
