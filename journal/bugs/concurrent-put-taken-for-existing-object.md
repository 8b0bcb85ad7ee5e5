# S3's 409 was taken for an existing object

Found by a model-run review, from reading.

**Symptom.** None was seen. A rebuild's fence, or the announcement of a takeover, could count as stored although no object existed.

**Cause.** `ConditionalRequestConflict` became `ErrConflict`, like a 412. Amazon documents it as a concurrent operation, after which the PUT must be retried; that operation may fail too, or be a deletion.

**Fix.** It is an ordinary failure, which the client retries.

**Test.** `TestConcurrentRequestConflictIsRetried`.
