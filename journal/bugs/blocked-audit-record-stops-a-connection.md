# A blocked audit record stopped a client's whole connection

Found by a model-run check of the fixes of replication.

**Symptom.** Standard error of a node was a full pipe. After one range deletion, all of that Go client's puts to the node ended as unknown.

**Cause.** The record was written in the connection's receive loop.

**Fix.** The audited calls of a frame wait for their records on their own goroutine. Other calls go on, and the session's capacity bounds those that wait.

**Rejected.** Queueing the record like an ordinary one would allow an effect without a record.

**Cost.** One goroutine for each frame with an audited call. A later request of the connection can overtake such a call, as it could after any retry.

**Test.** `TestBlockedOutputDelaysOnlyAuditedCalls`.
