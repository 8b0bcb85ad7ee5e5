# A cloned volume passed as its original, and deleted its cold data

Found by a model-run check of [the exemption for unchanged directories](new-host-names-count-as-copy.md), which had caused it.

**Symptom.** A stopped cluster's volumes were detached, and block-level clones got the same device names and paths, with new addresses and host names.
The clones served after 3 s, pinned nothing, and collected the objects of all 30 keys of the original.

**Cause.** A directory's identity named its device by a number that the kernel reuses. A clone keeps everything else.

**Fix.** The identity is removed. Each change of address, host name or path counts as a possible copy again.

**Rejected.** Adding the block device's sequence number: a volume manager or a storage server can replace the contents below it. Pinning without waiting: the clone would still acknowledge writes that it loses to its original.

**Cost.** Re-created containers with new host names wait 30 s after a restart of all nodes, need the bucket, and pin their objects.

**Tests.** `TestCopyKeepsObjectsOfStoppedCluster` and `TestKnownIssueMovedClusterNeedsBucket` cover the one path that remains. The tests of the exemption went with it.
