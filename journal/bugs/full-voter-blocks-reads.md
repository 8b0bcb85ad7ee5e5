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
No complete fix exists. The absent voter may have stored those writes, so they may have been acknowledged and cannot be dropped. They may also be on one disk only, so a read cannot return them before the full voter has stored them, which it cannot.

- *Tried and removed:* a full voter reported a limit that bounds its leaders' uncommitted entries by an eighth of its ballast. It changed nothing. Once the node has noticed the full disk, it evicts, the other process takes that space, and the fallen limit gives about the same bound. What remains is writes that were admitted before, and the one write that each range always allows.
- *Not built:* gets of keys that no inherited entry changes could be served before the commit, if the log's tail has no command. That adds a second rule to the read path for this one case, and scans and those keys would still wait.

**A second model's check** agrees for the keys of the inherited writes: neither their old nor their new value is safe until a second copy exists. It found "no complete fix" too strong otherwise.
With the bucket up, that copy could be an object, and other keys could be read before the commit. The first needs a new format and a start that can wait for the bucket, and the second changes the rule behind every linearizable read. Neither is a small change, so the bug stays.

**Cost.** A full disk can have half as much ballast left for everything else.

**Tests.** `TestFullVoterStoresInheritedWritesInItsBallast` and `TestRequiredSnapshotOverflowsWhenTableFilesAreRefused` in internal/server/node.
