# A range deletion beyond its limit was refused only at its deadline

Found by a model-run test, on real processes.

**Symptom.** In a bucket outage, 8,000 range deletions with long bounds did not end within minutes: each one beyond the limit took its whole timeout.

**Cause.** The refusal was transient, so routers repeated it, although only a compaction lifts it, which needs the bucket.

**Fix.** If the manifests' deletions are what fills the limit and the bucket fails a request that follows the deletion's arrival, the refusal is final, as is that under an open import. A router repeats it only after an ambiguous attempt, to learn the outcome.
Trusting the node's last verdict on the bucket was a wrong guess: an existing test then had a deletion refused after the outage had ended.
A final refusal with a healthy bucket was rejected: a job that deletes old data is meant to be slowed to the rate of compaction.

**Test.** `TestDeletionBeyondItsLimitIsRefusedAtOnceInBucketOutage` in internal/server/node.

**Cost.** A caller at the limit sees an outage that ends before its deadline. Clients of 0.4 still wait.
