# A node that returned after its ranges were merged exported them beyond its disk limit

Found by a model-run test on real processes.

**Symptom.** A node of 77 MiB grew to 450 MiB with a limit of 256, and `status` showed nothing. On a small file system it repeated the export for ever, and its obsolete replica blocked a repair.

**Cause.** A merged range has no leader to compare logs with, so its replica is exported unless every former voter has excluded a rollback. One that is down or decommissioned never does. The export was whole, in hexadecimal, and outside the disk budget.

**Fix.** Such an export has only the keys whose value the cluster lacks, which usually leaves no file. It may take half of the free space below the limit; otherwise it is compressed, and then takes about the space that the replica frees. A first version lacked that, and an independent check blocked the repair by overwriting every key. All exports count against the limit, and `status` reports `exports_kept`.

**Incompressible values.** Half of the free space blocked a replica of 38% of the limit. If its removal follows, the compressed export now reserves that replica's size in addition, up to a peak of 92%. One of 50% still blocks (`TestKnownIssueIncompressibleExportKeepsMergedReplica`), since both copies must exist for a moment.
Freeing the replica piece by piece would leave a partial one that a recovery could take for complete. Moving it into overflow objects would let a collection delete it once its node is removed. Neither was built.

**Rejected.** Skipping the export for a decommissioned voter would lose the writes of one that had served from an old copy first.

**Cost.** One get for each hot key of the replica. If a get has no result in 10 s, the remaining keys are exported unread. A replica whose changed keys do not fit beside it even when compressed waits for the operator, since it may be the last copy (I15); `status` reports `export_blocked`.

**Test.** `TestMergedRangeOfAbsentVoterExportsOnlyChangedKeys`, `TestOverwrittenMergedRangeIsExportedWithinDiskLimit`, `TestIncompressibleExportTakesSpaceOfItsReplica`.
