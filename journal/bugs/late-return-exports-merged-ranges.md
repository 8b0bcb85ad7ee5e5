# A node that returned after its ranges were merged exported them beyond its disk limit

Found by a model-run test on real processes.

**Symptom.** A node of 77 MiB grew to 450 MiB with a limit of 256, and `status` showed nothing. On a small file system it repeated the export for ever, and its obsolete replica blocked a repair.

**Cause.** A merged range has no leader to compare logs with, so its replica is exported unless every former voter has excluded a rollback. One that is down or decommissioned never does. The export was whole, in hexadecimal, and outside the disk budget.

**Fix.** Such an export has only the keys whose value the cluster lacks, which usually leaves no file. It may take half of the free space below the limit; otherwise the replica stays, and the node retries each minute. All exports count against the limit, and `status` reports `exports_kept`.

**Rejected.** Skipping the export for a decommissioned voter would lose the writes of one that had served from an old copy first.

**Cost.** One get for each hot key of the replica. If a get has no result in 10 s, the remaining keys are exported unread. Where most keys were overwritten or deleted since and do not fit, the replica still waits for the operator, with a warning in the log.

**Test.** `TestMergedRangeOfAbsentVoterExportsOnlyChangedKeys`.
