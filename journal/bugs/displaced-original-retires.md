# A cluster that a copy had displaced retired all its nodes

Found by a model-run check of the known bugs.

**Symptom.** A copy of a stopped cluster took the bucket. When the original started, its nodes retired instead of exiting.

**Cause.** The copy's boot objects look like those of a later boot of the same disk, which proves a rollback.

**Fix.** A boot at a new location first stores a move object. A directory that has stayed, and finds one for a boot that it lacks, exits as a copy and keeps its files.

**Still open.** The copy can collect the original's objects. A move and a copy of a stopped cluster are the same events, but a fix need not tell them apart: pinning the last recovery point from before a move would keep the objects of that point. This is still to be tried, with a rule for releasing the pin, and for objects uploaded after that point.

**Cost.** One object for each moved node. The old directory of a moved node no longer rejoins by itself.

**Tests.** `TestOnlyWinnerOfTakeoverAcknowledgesWrites`; `TestKnownIssueCopyCollectsObjectsOfStoppedCluster` is expected to fail.
