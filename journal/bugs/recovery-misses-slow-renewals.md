# `recover range` removed a running majority whose bucket was slow

Found by a model-run check of the known limits.

**Symptom.** With 2.5 s for each bucket request, a majority that was cut off from the operator stored a token every 7 s. The command removed it, with the writes that it had acknowledged.

**Cause.** The token was watched for 4 s, two renewal intervals, without the time that the requests take.

**Fix.** The watch lasts as long as the renewer's own timeouts allow between two tokens, 56.5 s, and ends at the first change. It also compares the object's version, which a truncated PUT changes.
The observing node remembers since when the record is unchanged, so a dry run counts towards the real one.

**Measured.** In simulated time, the longest gap between tokens was 12 s at a latency of 2.5 s, 37 s at 5 s and 39 s at 7 s. At 7 s the renewals then stopped, and at 9 s there were none.
A test at 7 s was therefore a wrong guess: such a majority is in a bucket outage, which no watch can tell from a loss.

**Cost.** Without the system range, the first command takes 53 s longer. The wait does not count towards `--timeout`.

**Tests.** `TestLeaderOnASlowBucketIsNotRemoved` and `TestDryRunCountsTowardsTheTokenCheck` in `internal/operations/recovery`.
