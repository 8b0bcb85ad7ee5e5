# `recover span` kept range-deleted values of other keys in the bucket

Found by a model-run test on real processes.

**Symptom.** Two ranges shared an object. One's keys were erased and purged. A span recovery of the other referenced that object again, and the erased values stayed until `purge_age`.

**Cause.** The recovery started a purge only of its own span, and the object's dead part lay outside it.

**Fix.** A span recovery that loads tables always starts a purge, and a purge also rewrites each older object that is referenced inside its span and has any dead part.

**Cost.** The recovered tables of partly dead objects are rewritten in the following cycles. The erased values stay for those cycles and the kept points, counted from the recovery.

**Test.** `TestSpanRecoveryKeepsNoErasedBytesOfOtherSpans`.
