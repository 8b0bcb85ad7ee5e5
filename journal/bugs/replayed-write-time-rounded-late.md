# A recovery point claimed a write of its last millisecond

Found by a model-run test run, after an unrelated change had shifted a simulated schedule.

**Symptom.** After a restart, a point's `complete_until` was 28 µs later than a write that it lacked, on 3 of 20 seeds.

**Cause.** A replay derives a write's age from two stamps of whole milliseconds, whose difference can be up to 1 ms too small.

**Fix.** The age is rounded up.

**Cost.** `complete_until` is 1 ms earlier.

**Test.** `TestUploadAgeAndLossWindowCountFromOldestWrite`.
