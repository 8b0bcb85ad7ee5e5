# 503 responses for a few objects failed all other cold reads of a node

Found by a model-run check of the batch fixes, before any release had it.

**Symptom.** The bucket throttled the two objects of one range, which 12 clients read. After a few seconds, every `GET` of another range's healthy objects failed after 10 s.

**Cause.** [A throttled read](batches-fill-throttled-bucket.md) keeps its slot for 200 ms and retries first. That assumed a limit on the total rate, under which a retry soon succeeds. Here the window fell to 1, and retries held that slot for ever.

**Fix.** An object whose reads were all throttled for 1 s, and at least three times, is isolated. Its reads are not sent, except for probes, which neither keep a slot nor change the window. A served probe ends all isolations.
With 500 throttled objects, 1 s for each still starved the others. So once no throttled object has been served for 1 s while others were, no throttle counts, and three suffice for an isolation.

**Rejected.** Alternating retries with first attempts fails with 64 clients, whose first attempts alone exceed five a second. A probe rate for each object sent twice the allowed requests to a bucket that throttles everything, so the node has one rate.

**Cost.** An isolated object is served up to 1 s after its throttling ends, or later while probes of many others fail. With 15% random 503s, throughput stays below half that of the last release (952 reads against 2,253), without errors.

**Test.** `TestThrottledObjectsDoNotFailReadsOfOthers`.
