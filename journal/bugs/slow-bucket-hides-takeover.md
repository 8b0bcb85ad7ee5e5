# Old directories on a slow bucket missed the announcement of a takeover

Found by a model-run check of [the takeover](moved-cluster-serves-before-takeover.md).

**Symptom.** At 1.2 s for each request, the directories that a move had left behind acknowledged writes, lost the takeover and exited.

**Cause.** The bucket counted as down after 2 s for the whole check, which has two requests.

**Fix.** Once the bucket has returned the owner record, a leader without a lease waits up to 10 s for the rest of the check.

**Tried.** 10 s for the first request too. A cluster that restarts while its bucket hangs must serve within 3 s, as `TestEitherSystemRangeOrBucketGrantsLeases` requires.

**Still open.** Old directories whose bucket fails, or is silent for 2 s, cannot be told from an ordinary restart in an outage, which must serve.

**Cost.** The first lease comes up to 8 s later if an outage begins between the two requests.

**Tests.** `TestOldDirectoriesOnSlowBucketSeeAnnouncement`; `TestFaultModelLimitOldDirectoriesServeWithoutBucket`.
