# Re-created containers wait for a takeover (open)

Found by a model-run check of [the takeover](moved-cluster-serves-before-takeover.md), which had caused it.

**Symptom.** All nodes restart on their own volumes with new host names or addresses. They serve nothing for 30 s, or for a whole outage of the bucket.

**Cause.** Any change of location counts as a possible copy, whose original could still win.

**Failed attempt.** Each start saved the kernel's boot ID and the directory's device, inode number and birth time. If they were unchanged, the cluster served at once and pinned nothing.
That [lost the cold data of a cloned volume](cloned-volume-passes-as-original.md), and was undone.

**Rejected.** The inode number alone, or the file system's ID: a block-level snapshot on another machine keeps both. The machine ID is copied with an image.

**No complete fix.** Execution A: the disks are attached to new or rebooted machines with new addresses, during an outage. Execution B: snapshots of them are, and the originals run on another network.
The nodes see the same events. In B they must not serve, since their writes would be lost and their reads stale; so they cannot serve in A.

**Test.** `TestKnownIssueMovedClusterNeedsBucket` is expected to fail.
