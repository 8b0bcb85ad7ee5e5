# A rebuilt range waits after a power loss of its only voter

**Found by** a model-run check of the operator's tools, on real processes. Still open.

**How it showed.** The survivor lost power within 0.3 s of `recover range`, before the rebuilt ranges had further voters. It returned, and they waited for `node confirm-disk`, which `status` printed. No data was lost.

**Cause.** An only voter needs the confirmation of all peers, and those include the removed nodes, which never answer.

**Rejected,** by reading and without a trial: ignoring the removed nodes. The remaining peers have no log of those ranges, and their records lag the voter's writes.
They would confirm a copy from just before an acknowledged write, so the fix would add a way to lose data. A single node waits for the same reason.

**Test.** `TestKnownIssueRebuiltRangeWaitsAfterPowerLoss` in internal/operations/recovery.
