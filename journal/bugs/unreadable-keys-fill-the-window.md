# Unreadable keys filled the window of a batch or pipeline

Found by a model-run check of the fixes of the RESP server.

**Symptom.** With the bucket down, the hot keys behind 32 cold ones of a `BatchGet` failed without an attempt, and the commands of a pipeline started 10 s late. A large `BatchGet` could miss its deadline as a whole.

**Cause.** One window held reads that take a millisecond and reads that wait. Letting slow reads leave it removed the bound on the bucket's queue; keeping them blocked the rest. Time alone cannot tell the two apart.

**Fix.** A first attempt never waits: the serving node refuses a get that needs the bucket (`AvoidsBucket`), and the router returns one that needs a backoff (`SkipsBackoff`). The read then moves to the lane for that cause, which has its own window. Its timeout runs only while its lane has no success. A RESP part no longer ends with a window. The reads of a `BatchGet` end 50 µs earlier for each key, and equal failures share one result.

**Rejected.** Cancelling slow reads frees nothing at the bucket, and repeats hot reads on an overloaded node. One lane for both causes lets a range without a leader fail the cold keys.

**Cost.** An uncached key of a batch above 4 keys takes one more round trip to its leader. A get has a new bit in the client frame, sent only to nodes that offer it.

**Left open then.** A part has at most 4,096 commands, and fewer without memory for its keys; each part with an unreadable key takes 10 s ([fix](each-part-takes-a-timeout.md)). Replies are ordered, so the bound on memory also bounds how far a pipeline can run ahead. Objects for which the bucket is silent share a window with readable ones ([fix](silent-objects-fill-the-window.md)); they look like a slow bucket, for which the window must hold.

**Tests.** `TestManyUnreadableKeysDoNotUseUpTheDeadlineOfABatch`, `TestRangeWithoutLeaderDoesNotFailColdKeys`, `TestUnreadableKeysOfAPipelineShareOneTimeout`, `TestUnreadableKeysDoNotDelayLaterCommands`, `TestGetCachedNeverReadsTheBucket`. `TestColdKeysDoNotFailTheOtherKeysOfABatch` has its 100 cold keys again.
