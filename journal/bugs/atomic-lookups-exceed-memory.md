# The lookups of atomic writes exceeded the memory limit (fixed)

**Found by** model-run tests. Reports with 64 conditions on cold keys took their leader to 419 MiB at a limit of 256, and it stopped answering. One write with conditions on 64 large cold values never ended.

**Cause.** Each condition had a task, which no budget counted; 14,458 waited for the worker's mutex. The 64 lookups of one write also competed for the memory of their values, so one always timed out and failed the rest.

**Fix.** A write runs eight lookups at a time. A node admits a write's latches against a count, before any lookup, so no write fails halfway for lack of it. Writes that may wait for the bucket have a count of their own. The others queue for a bounded number of tasks.

**Rejected.** Charging each condition to the budget for calls. Writes that wait for the bucket would fill it, and refuse those of hot keys.

**After.** The leader peaks at 213 MiB, and other puts have a p99 of 18 ms.

**Tests.** `TestAtomicLookupsAreBounded` and `TestAtomicWriteOnLargeColdValuesEnds`. The former known-issue test counted the lookups of retries, which [retry groups](retries-saturate-node.md) had removed without bounding the tasks.
