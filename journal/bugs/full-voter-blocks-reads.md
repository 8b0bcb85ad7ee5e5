# A voter whose disk stayed full kept its ranges from serving reads

**Found by** a model-run check of disk faults, which did not diagnose it, and by other seeds of the test of a [split on a full follower](split-with-full-followers.md).

**How it showed.** One node was down, and another process kept the disk of a second at zero free bytes. With the bucket up, some keys were unreadable for as long as that lasted.

**Causes.**
- A new leader serves no read until its whole log has committed. If that log ended in writes, the full voter refused them. Moving its tables to the bucket did not help, since the other process took that space too.
- A required snapshot went to the bucket only if the disk budget refused it. If the file system did, as for a quota or a lack of inodes, the voter retried the disk for ever.

**Fix.** A voter with a full file system stores such entries in the first half of its ballast. The other half stays for votes, commands and checkpoints.
A required snapshot that meets a full file system starts again, into overflow objects.

**Rejected.** The whole ballast: a node without one stalls, for all its ranges. Entries in the bucket would make a start [wait for it](../overflow-objects.md).

**Still open.** Writes in flight that exceed about a quarter of the ballast still stop their ranges (`TestKnownIssueInheritedWritesExceedBallast`).

**Cost.** A full disk can have half as much ballast left for everything else.

**Tests.** `TestFullVoterStoresInheritedWritesInItsBallast` and `TestRequiredSnapshotOverflowsWhenTableFilesAreRefused` in internal/server/node.
