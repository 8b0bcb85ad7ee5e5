# Conditional writes of cold keys stalled those of hot keys

**Found by** a model-run check of the clients.

**Symptom.** In a bucket outage, 64 `SET IFEQ` of cold values of 1 MB delayed another client's `SET NX` and `DEL` of hot keys by up to 10 s.

**Cause.** All conditional writes of a connection [shared one window](one-window-blocks-a-connection.md). The leader's budgets for waiting writes also omitted the expected value, so they did not bound its memory.

**Fix.** A router sends a conditional write with `AvoidsBucket`. After the leader's refusal, which has no effect, it resends it in a window of its own. The leader also refuses such a write behind a lookup that may wait for the bucket. Both budgets count the expected value.

**Rejected.** A lower budget at the leader does not suffice: one write of the largest size fills a window. Counting the expected value in the budget for all calls would let one waiting write stop the writes of a small node.

**Cost.** A conditional write that needs the bucket is sent twice, and fewer with large expected values wait at once. The handshake has a new flag; with a client or node of an earlier release, the window is still shared.

**Tests.** `TestColdConditionalWritesDoNotFillTheWindowOfHotOnes`, `TestOnlyWritesThatAvoidTheBucketGetNeedsBucket` and `TestLookupBudgetCountsExpectedValues`.
