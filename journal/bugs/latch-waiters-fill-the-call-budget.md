# Conditional writes of one cold key stopped all writes of a node

Found by a model-run check of the known bugs.

**Symptom.** With the bucket down, 40 connections repeated a conditional write of 1 MiB to one key. Other writes failed with "the node is overloaded".

**Cause.** Only a latch's first call counted against the share for cold lookups. Its waiters filled the whole budget for calls.

**Fix.** The waiters of all lookups in tables share a quarter of that budget, including those that arrived before the lookup began. The excess gets a retryable refusal.

**Rejected.** Charging them to the share for cold lookups would let one key stop the lookups of all others.

**Cost.** Large concurrent writes of a key that is not in a memtable are retried instead of queued.

**Test.** `TestWaitersOfOneColdKeyLeaveTheCallBudgetToOthers`.
