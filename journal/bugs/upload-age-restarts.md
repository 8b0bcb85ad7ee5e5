# `upload_age` restarted, and the loss window was misreported

**Found by** model-run checks of recovery and of the storage engine.

**How it showed.** With `upload_age=40s`, a range in which four keys were overwritten steadily uploaded nothing in 120 s. After the loss of all disks, `recover cluster` stated a loss of 16 s, and keys of 120 s were gone.
A split, a merge, and a change of leader after a merge each restarted the age as well.

**Cause.** The age came from `Reference.CreatedAt`, the time of a table's newest data, which every flush and hot compaction renews. Sealed data counted from when the current leader first saw it.

**Fix.** Each memtable and hot reference carries the time of its oldest write. A hot compaction takes the minimum, and flushes, splits, merges and snapshots copy it. The upload policy and `CompleteUntil` both read the minimum over all data that is not uploaded.

**The same mistake elsewhere.**
- A replay after a restart, and a follower that caught up, dated a write by its apply. The age now comes from the batch's horizon, as a difference on the logical clock. Taking that stamp as a date would be wrong, since the logical clock can be years ahead.
- `CompleteUntil` was measured after the cycle's entry, so an upload in between hid writes that the point lacks. It is measured before the entry. This was found by reading, and has no test.

**Rejected.** A time in each pending pair would change the replicated state, and a clock in the write batch its format.

**Cost.** 8 bytes per hot reference. A range with overwrites is now uploaded every `upload_age`, as documented. Tables from before the upgrade count from `CreatedAt` until their first upload.

**Test.** `TestUploadAgeAndLossWindowCountFromOldestWrite` in internal/tiering.
