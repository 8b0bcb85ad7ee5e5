# A removed majority served for seconds after its bucket had returned

Found by a model-run check of the known bugs.

**Symptom.** The removed nodes had served through an outage. The bucket then answered, with a flipped bit in each body of the owner record, and they gave stale reads and acknowledged lost writes for 2 s more.

**Cause.** After a failed check of the record, the system leader granted a lease and made no check for 3 s. With intact bodies the renewal of the token covered that gap.
With corrupt ones a renewal only fails, since it must not replace a record that it cannot read.
The same mistake had a second form: a record whose GETs failed counted as an outage, although a listing would have shown the fence.

**Fix.** The leader repeats a failed check at once, fetches a damaged body again without backoff, and lists the fences after each failed check.

**Wrong guess.** I expected the SDK's checksum validation to turn the corrupt body into a transport error. It is off, and the fences were found correctly, but late.

**What remains.** The leader learns of the outage's end from its next request, up to 250 ms later. Until then this is [the outage](removed-majority-without-bucket.md).

**Cost.** During an outage the system leader sends about 7 requests a second instead of 3.

**Tests.** `TestRemovedMajorityStopsOnceCorruptingBucketAnswers`, `TestRemovedMajorityFindsFenceWhileGetsFail`.
