# A second run ended the import of the first

Found by a model-run test, on real processes.

**Symptom.** Two runs with different files shared a prefix. The second exited with 0. The first blamed an abort, left 1 of 64 rows, and its repeat was told that it had finished.

**Cause.** A run adopted any hold of its prefix, and ended it.

**Fix.** [The record](../import-record.md) names the input of its run, and a run with other rows is refused. `--replace-unfinished-run` takes over, since the only other way to correct a file would be an abort, which forgets the deletions. A failed run reads the record for its cause.

**Test.** `TestRunWithOtherRowsEndsNoUnfinishedRun` and `TestAbortedRunSaysSo` in internal/tiering.

**Cost.** After an interrupted run, other files need that flag.
