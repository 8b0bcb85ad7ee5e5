# Two truncated owner objects hid a rollback of all disks

Found by a model-run check of [the backup of the owner record](damaged-owner-record-erases-fence.md).

**Symptom.** The last PUTs of `owner` and `owner-backup` were truncated, all nodes stopped, and old snapshots of all disks served overwritten values.

**Cause.** Each renewal overwrote both objects without knowing that either was intact.

**Fix.** The backup has two slots. The leader moves to the other slot only after a HEAD has confirmed its PUT, and a new leader reads both first. So no PUT replaces the newest intact record.

**Rejected.** Refusing to serve while no record is readable: an ordinary restart after truncated PUTs would need an operator. More slots without the HEAD only lower the probability.
A token in an object's name needs constant deletions.

**No fix for an outage.** Execution A: all nodes crash at time T and restart while the bucket is down. Execution B: they run on after T, crash, and restart from snapshots of T while the bucket is down.
Disks, messages and the bucket's errors are equal, and so is the machines' memory after a reboot or a memory snapshot. In A the cluster must serve (writes survive a restart of all nodes, and continue in an outage),
and in B it must not (no stale read). The same holds if the bucket has stored no intact record since T. The cluster stops once the bucket shows a later token.

**Records that were ignored.** A machine's record of a later boot lapsed if the bucket lacked that boot, which an outage causes too. A disk that its machine contradicted still confirmed its peers. A claim stopped only moved nodes. All three now refuse the disk.
The first version of the last retired an original on the late claim of an old copy, so a disk that the owner record contradicts stores no claim.

**Cost.** One more HEAD every 2 s, two GETs for each new leader, and the object `owner-backup-2`. The test of idle requests allows that HEAD.

**Tests.** `TestTruncatedPutsDoNotHideRollbackOfAllDisks`, `TestTwoTruncatedOwnerObjectsDoNotHideRollbackOfAllDisks`, `TestOneMachineRecordStopsRollbackOfAllDisks`, `TestClaimsStopRollbackOfAllDisks`, `TestFaultModelLimitRollbackOfAllDisksWithoutOwnerRecord`.
