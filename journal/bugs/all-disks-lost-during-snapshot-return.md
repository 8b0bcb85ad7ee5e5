# `recover cluster` restored the abandoned history early in a return to snapshots

**Found by** a model-run check of the fixes to recovery.

**How it showed.** All disks were lost 4 s after a return to snapshots. `recover cluster` took the newest point, and keys had the values of the abandoned history.

**Cause.** The takeover lists the abandoned points about 6 s after the start. Before that, the command saw no sign of the return.

**Wrong guess.** That the bucket has none. The runbook deletes the owner record, and the next one follows the list, so the record's absence covers the whole interval.

**Fix.** While the source's owner record is absent, the command refuses to choose a point, and asks for `--point`.

**Rejected.** Storing the list before the cluster serves: the disks can also be lost before any node starts, and only they and the operator know the time of the snapshots.

**Cost.** One HEAD. A bucket that has lost the owner record for another reason needs `--point` too.

**Test.** `TestLossOfAllDisksDuringSnapshotReturn` in internal/operations/recovery.
