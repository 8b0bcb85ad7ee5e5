# `Writer.Put` blocked for ever after `Close` (fixed)

**Found by** a model-run test with several producers and `MaxPending` 1: 27 of 2,432 Writers. The client of 0.4 does not have it.

**Cause.** Capacity is reserved for the caller that has waited longest, so another one can wait although nothing is pending. It relied on the result of that caller's write. After `Close` there is none.

**Fix.** `Close` wakes all waiting callers. The only other way in which the oldest caller leaves without a write, a cancelled context, already did.

**Test.** `TestCloseEndsWaitForCapacity`.
