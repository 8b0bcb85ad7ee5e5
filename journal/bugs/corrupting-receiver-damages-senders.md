# One disk that corrupted new files stopped ranges whose other replicas were intact

Found by a model-run check of the core.

**Symptom.** A bit was flipped in each new table file of one node. Within seconds all three replicas logged a corrupt table, and the range had no leader until a healthy node was restarted.

**Cause.** A snapshot's receiver verifies each table by reading it back from its own disk, and reported a failure as the sender's.
The sender marked itself damaged without a check and stepped down, and so did its successor. A damaged replica never campaigns.

**Fix.** After such a report the sender verifies its own tables, and marks itself only if that fails. The receiver logs a warning.
A damaged replica without a leader may also lead again once all its tables pass their checksums, as it could after a restart.

**Cost.** The sender reads its tables once more for each snapshot that fails this way.

**Tests.** `TestCorruptingReceiverDoesNotDamageSenders` and `TestReplicaLeadsAgainAfterTransientCorruption` in internal/operations/verify.
