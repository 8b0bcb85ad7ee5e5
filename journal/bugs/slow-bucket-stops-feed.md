# A slow bucket stopped a feed completely

**Found by** a model-run test of feeds, on real processes.

**How it showed.** With 3 s for each request, none of 20 small uploaded changes arrived in 120 s.

**Cause.** A page read seven segments in series, which outlasted the consumer's longest timeout. Every attempt started again.

**Fix.** A page ends after the first segment that it finishes later than a second. A share whose reads are slow keeps the long timeout, instead of losing 3 s before each. The 20 changes took 72 s.

**Test.** `TestSlowBucketLetsConsumerAdvance`.

**Cost.** Smaller pages from a bucket with a latency above 150 ms.
