# A damaged owner record erased a recovery's fence

Found by model-run checks of object storage and of the known bugs.

**Symptom.** After one truncated PUT of the owner record, or a few identical corrupt GET bodies, a replaced cluster took the bucket back. It stopped its successor, or collected the successor's objects.
Restored snapshots of all disks served old values after a truncated last PUT.

**Cause.** The fence and the token lived in one object that is overwritten every 2 s, and a record that failed its checksum counted as absent.

**Fix.** Each fence is an object whose name is its content. It is stored before the record repeats it, and listed whenever the record is damaged or absent.
Each token is repeated in `owner-backup`. A body counts as stored damage only if it agrees with the HEAD's size and checksum.
The same mistake let a short body hide a witness record, and identical corrupt bodies discard a replica with overflow objects; both now consult the HEAD.

**Rejected.** A takeover wait after damage is only a timeout. Alternating between two owner objects costs no request, but two writers could then each win a conditional PUT.
An object for each token needs constant deletions. The fences are under `nodes/`, so that the steps of a return to snapshots stay as they were.

**Cost.** One more PUT every 2 s, and new objects. Two truncated PUTs just before a crash of all nodes still hide a rollback of all disks, but no fence.

**Tests.** `TestFenceOfClusterOutlivesOwnerRecord`, `TestFenceOfRemovedMajorityOutlivesOwnerRecord`, `TestTruncatedRecordDoesNotHideRollbackOfAllDisks`, `TestRepeatedlyCorruptBodyIsNotDamage`, `TestOnlyStoredDamageIsCorruption`.
