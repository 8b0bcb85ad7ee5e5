# A steady log would have acknowledged a put without an effect

Found by reading the prototype of [steady logs](../steady-logs.md), before any release had it.

**Symptom.** A put with the ID and stamp of a conditional write that had failed was answered OK. Apply took it for a retry of that write, and stored nothing. No client of the project reuses an ID.

**Cause.** A steady log answers at the commit. It assumed that a repeated write always has the status OK.

**Fix.** The deduplicator keeps the newest stamp of a failed condition, and derives it again when it is decoded or merged. A put whose stamp is not above that takes the ordinary path, and gets the recorded status.

**Tests.** `TestPutWithTheIDOfAFailedConditionalWriteIsNotAcknowledged`, `TestMinSuccessStampFollowsFailedConditionsThroughCheckpointsAndMerges`.
