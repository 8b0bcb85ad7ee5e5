# A restore's fence refused every later snapshot barrier

**Symptom.** After a restore, `snapshot create` repeated its attempts without end while any range had had no read or write.

**Cause.** A range logs the end of a restore only before its next request, and a fenced range refuses the barrier.

**Fix.** Each leader logs that end when an attempt pauses its range changes. `TestRestoreAndCrashAtEveryStepOfAnAttempt` found it.
