# A blocked log reader stopped failover

Found by a model-run check of faults that other systems have reported.

**Symptom.** Standard error of two nodes was a full pipe. After the third was killed, its ranges got no new leader.

**Cause.** Records were written synchronously, also by the task that delivers suspicions.

**Fix.** A node logs through a queue of 1 MiB that never blocks, and reports how many records it dropped. Audit records bypass it, so an audited request still waits for its record.

**Rejected.** Moving only the failure detector's records would leave every other task exposed.

**Cost.** A crash can lose the last ordinary records, and an audit record can overtake them. An exit waits up to a second for the queue.

**Test.** `TestBlockedOutputBlocksOnlyAuditRecords`.
