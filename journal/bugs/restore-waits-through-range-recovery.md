# A `restore` that waited through `recover range` reported success with keys absent or unreadable

Found by a model-run test on real processes.

**Symptom.** The target lost a majority during a restore, and the operator recovered it. The waiting command exited with 0, and either every read failed with `object not found`, or the keys of the rebuilt ranges were absent. With the system range lost in the loading phase, it never ended.

**Cause.** The command names its copies with the GC epoch, which it took for constant, and loads each range once. `recover range` raises the epoch and empties ranges, but left the restore's record unchanged.

**Fix.** `recover range` raises the restore's sequence number before it rebuilds a range, so every later step of the waiting command fails, and a repetition copies and loads everything again. It uses an existing command, and so needs no new format. The command also keeps the epoch of its copies, and a leader refuses a manifest with another epoch, which covers the moment between the two entries.

**Cost.** The repetition copies all objects again.

**Test.** `TestRecoveryOfRangesStopsWaitingRestore`.
