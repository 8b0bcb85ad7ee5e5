# A bulk delete that failed for some keys counted as a total failure

**Symptom.** With 1% of the keys of each `DeleteObjects` request failing, two thirds of 3,000 garbage objects stayed. One key that was always denied had the same effect.

**Cause.** S3 reports such failures inside a 200 response. The client repeated all 1,000 names, of which some failed again, until its deadline. The collector then stopped at that batch.
One such key of a dropped recovery point ended each cycle before it deleted any data object.

**Fix.** A store returns the failed names in a `DeleteError`, also for one failed shard. The client repeats only those, and not the denied ones. The collector and a backup location continue with the next batch, and report the error at the end.
A request that deleted something does not count towards the breaker. A name that the request lacked fails the whole request, since the response has no checksum and the retry would delete that object.

**Rate.** S3 counts each key against 3,500 writes a second per prefix, so a client deletes 2,000 objects a second at most. Relying on `SlowDown` was rejected: uploads share the prefix, and would be throttled too.

**Tests.** `TestCollectionContinuesAfterFailedDeletionsOfSingleObjects` in internal/tiering/gc, and delete_test.go in internal/platform/objstore.
