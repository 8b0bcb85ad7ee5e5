# An interrupted cluster recovery hid a return to snapshots

Found by a model-run check of the fix for abandoned points.

**Symptom.** All disks were lost in the first seconds of a return. `recover cluster --point` was interrupted, and its cluster discarded. In the next cluster, `recover cluster` selected the abandoned point unasked.

**Cause.** The absent owner record is the only sign of such a return, and the first command's fence stored one.

**Fix.** A fence that finds no owner record first stores the object `fence-unowned`, which counts as that absence. A later return to snapshots deletes it with the other fences.

**Cost.** One more HEAD in `recover cluster` without `--point`.

**Test.** `TestLossOfAllDisksDuringSnapshotReturn`.
