# Balancing undid `range move` after a change of the system leader

Found by a model-run check of splits, merges and moves.

**Symptom.** After eight manual moves and a rolling restart, balancing moved five of the ranges again within 37 s instead of ten minutes.

**Cause.** The hold existed only in the memory of one term's coordinator.

**Fix.** The system state stores each hold's start and duration, and a new coordinator adopts them. It also had to keep the record of a held range
that no leader has reported yet. The command repeats the hold after the move, in case the system range had no leader before it.

**Limits.** A move does not need the system range, so one that runs wholly without it is not held. The child of a later split is another range, and is not held.

**Cost.** Two entries in the system range per move, and at most 4,096 holds of about 25 bytes in the system state.

**Test.** `TestManualMoveOutlastsSystemLeader`.
