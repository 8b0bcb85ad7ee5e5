# `recover range` executed a `recover span` that was aborted

Found by a model-run test on real processes.

**Symptom.** A leader was cut off as it appended a span recovery, and `recover abort` succeeded. After the loss of the other two nodes, `recover range` returned all keys to the older point, without a word.

**Cause.** Only a later point could refute an entry of the survivor's log, and an abort stores none.

**Fix.** A span recovery above the survivor's commit index, which no point shows, stops the command before any change. `--uncertain-keys keep` ignores it, and `drop` executes it. A completed `recover span` ends with a fence entry, which carries that commit index, so only a survivor that was lost within the command raises the question. The loads of `recover cluster` cannot be aborted, and need no choice.

**Rejected.** Ending an abort with a point would drop an older point that the operator may want next, and fails during `gc_paused`. A record in the bucket would make the abort fail in an outage, and covers neither the aborts of 0.4 nor a repetition with another point. A restore's load needs no choice: it hides no write, and `restore --abort` says that keys may be loaded.

**Cost.** That choice. `TestUnappliedSpanRecoveryNamesNoCollectedObject` now makes it when no later point exists, since its survivor has the same log as after an abort.

**Test.** `TestAbortedSpanRecoveryIsNotExecuted`.
