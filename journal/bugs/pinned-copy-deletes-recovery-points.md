# A pinned copy deleted its original's recovery points

**Found by** a model's reading of the collector, and confirmed by a test.

**How it showed.** A copy of a stopped cluster ran `gc run --grace 0s`. The original returned by the runbook, and `recover span` failed for its point with "object not found".

**Cause.** The pin kept the data objects of the earlier points, but the cycle still deleted their summaries and manifests.

**Fix.** A pinned cluster drops those points from its own list, but leaves their objects in the bucket until `gc unpin`. Its publication record hides them, as it does while a deletion fails.

**Test.** `TestCopyKeepsRecoveryPointsOfStoppedCluster`.

**Cost.** Up to `recovery_points` further points stay in the bucket during a pin.
