# The WAL never wrote directly on disks with 4,096-byte sectors

**Symptom.** On such a disk each group was followed by an `fdatasync`, which blocks a thread, and nothing reported it. A model-run review counted 1,900 to 2,400 calls for as many puts, against 22 with 512-byte sectors.

**Cause.** Groups fill 512-byte sectors. The kernel refused their direct writes with `EINVAL`, which the WAL takes as a reason to use the page cache.

**Fix.** Every direct write covers whole 4 KiB blocks from aligned memory. It repeats the synced sectors of its first block, as the page cache did, and ends in zeros.
The format is unchanged and no sector size is detected, so one path serves all disks and the simulator. `tierkv_wal_direct_write_fallbacks_total` counts the writes that are still refused.

Padding each group to the sector size was rejected. Padding inside a group is a new format. Empty groups as padding would make a torn write look like corruption, since a later group proves a sync.

**Test.** `TestDirectWritesFitLargeSectorsAndFallbacksAreCounted`. The simulated disk now refuses unaligned direct writes too.
