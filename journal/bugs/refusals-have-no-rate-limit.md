# A bucket that answered 403 got requests without a rate limit

Found by a model-run check of bucket faults.

**Symptom.** While every request got 403, 400 readers of cold keys made the cluster send about 1,000 GETs a second instead of five for each node and priority.

**Cause.** `ErrMisconfigured` closed the circuit breaker like a success.

**Fix.** It counts as a failure. Two rules keep that from failing reads that the store would serve: until 32 different objects are refused in a row, any other object is still requested; and a call ends with the refusal only of a request that was sent after it began.

**Rejected.** Counting refusals without those rules: the readers of one archived object would fail all cold reads of the node, and a read just after a corrected policy would fail too.

Those rules were not enough: see [refused-objects-stall-other-reads.md](refused-objects-stall-other-reads.md).

**Cost.** In such an outage a read fails after up to 0.4 s instead of at once.

**Tests.** `TestOutageLimitsTheRequestRate`, `TestRefusalsFailNoReadThatTheStoreWouldServe`.
