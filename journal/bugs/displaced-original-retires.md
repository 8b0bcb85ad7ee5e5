# A cluster that a copy had displaced retired all its nodes

Found by a model-run check of the known bugs.

**Symptom.** A copy of a stopped cluster took the bucket. When the original started, its nodes retired instead of exiting.

**Cause.** The copy's boot objects look like those of a later boot of the same disk, which proves a rollback.

**Fix.** A boot at a new location first stores a move object. A directory that has stayed, and finds one for a boot that it lacks, exits as a copy and keeps its files.

[A later fix](copy-collects-objects-of-original.md) keeps the copy from collecting the original's objects.

**Cost.** One object for each moved node. The old directory of a moved node no longer rejoins by itself.

**Tests.** `TestOnlyWinnerOfTakeoverAcknowledgesWrites`.
