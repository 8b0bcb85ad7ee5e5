# One witness with a slow bucket throttled all uploads

Found by a model-run check of [the wait for late vetoes](late-veto-ignored.md), which had caused it.

**Symptom.** The bucket of a drained node took 2.5 s for each request. Another node committed 34 MiB in 70 s instead of 540, and writes failed at the disk limit.

**Cause.** A job waited for the witnesses after each object, and kept one of the two upload slots meanwhile.

**Fix.** Confirmations run in the background, and a job awaits them all before it commits. An upload that only awaits witnesses frees its buffer, and after 100 ms its slot.

**Rejected.** Letting fast members stand in for the slow one. It may be the only witness that reaches the original.

**Cost.** A job can store further objects before it learns of a veto; they are never referenced. Each commit still waits for the slowest witness, and compactions and collections keep their slots meanwhile.

**Test.** `TestSlowWitnessDoesNotSerializeUploads`.
