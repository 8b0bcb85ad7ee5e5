# A silent witness delayed every upload that followed a pause

Found by a model-run check of [the handling of failed witnesses](failed-witnesses-stall-uploads.md).

**Symptom.** While a witness lacked the bucket, each upload after 30 s without one took 5 s.

**Cause.** A request that timed out was removed as if it had been answered, so the witness was no longer overdue.

**Fix.** The witness stays overdue until it answers, and the uploader keeps one request to it open.

**Rejected.** Marking it without that request. The first upload after its recovery would not wait for its veto.

**Cost.** One open request from each uploader to each silent witness.

**Test.** `TestSilentWitnessIsAwaitedOnlyAfterItAnswers`.
