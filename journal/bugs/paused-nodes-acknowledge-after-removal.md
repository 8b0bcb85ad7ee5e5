# Paused nodes acknowledged writes after their removal

Found by a model-run check of the known bugs.

**Symptom.** A majority was paused with 20 puts in flight, and removed by `recover range`. On resuming it committed and acknowledged all 20, which were lost.

**Cause.** The lease was checked only when a call arrived.

**Fix.** It is checked again just before each batch of responses. Without one, the outcome of a write or range method becomes unknown, and the client retries under the same ID.
A read needs no second check, since its call began before the fence.

**Cost.** One reading of the clock for each batch.

**Test.** `TestPausedMajorityAcknowledgesNothingAfterItsRemoval`.
