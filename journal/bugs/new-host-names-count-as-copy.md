# Re-created containers waited for a takeover

Found by a model-run check of [the takeover](moved-cluster-serves-before-takeover.md), which had caused it.

**Symptom.** All nodes restarted on their own volumes with new host names or addresses. They served nothing for 30 s, or for a whole outage of the bucket.

**Cause.** Any change of location counted as a possible copy, whose original could still win.

**Fix.** Each start saves the directory's identity: the kernel's boot ID, the device, the inode number, its birth time and the path. If that is unchanged, the process holds the lock of the very directory that ran before,
so no original was left behind. Such a cluster serves at once, deletes nothing for 6 s and pins nothing. The checks at the start are as before.

**Rejected.** The inode number alone, or the file system's ID: a block-level snapshot on another machine keeps both. The machine ID is copied with an image.

**No fix for the rest.** Execution A: the disks are attached to new or rebooted machines with new addresses, during an outage. Execution B: snapshots of them are, and the originals run on another network.
The nodes see the same events. In B they must not serve, since their writes would be lost and their reads stale; so they cannot serve in A.

**Cost.** One more checkpoint record after a reboot. The first start after an upgrade from `f6a8410` has no saved identity. A snapshot that replaces its original on the same device, in the same boot, counts as the original.

**Tests.** `TestSameDirectoriesAtNewAddressesServeWithoutBucket`, `TestOnlySameDirectoryHasSameIdentity`; `TestKnownIssueMovedClusterNeedsBucket` is expected to fail.
