# Leaders moved to a node that had space only for a moment

Found by a model-run check of the change of snapshot chunks, whose timing made an existing test fail.

**Symptom.** Three similar disks waited for slow uploads. With 3 of 60 seeds, and more after that change, a transfer voided uploads in progress.

**Cause.** A node at its limit passed its leaderships to any node without disk pressure. An equally loaded node is in that state briefly after each eviction or snapshot.

**Fix.** While uploads free space, the target must have been without pressure for 5 s. None of 60 seeds fails.

**Rejected.** Chunks of 1 MiB only restored the earlier failure rate.

**Cost.** Writes at such a leader wait for its upload, or up to 5 s longer for a transfer.

**Test.** `TestLeadersStayWhileSimilarDisksWaitForUploads`.
