# Ranges without a quorum stalled a feed's healthy ranges for minutes

**Found by** a model-run test of feeds, on real processes.

**How it showed.** With 328 of 1,000 ranges without a quorum, a pause of a third node delayed puts to healthy ranges by over 60 s.

**Cause.** Calls to dead ranges occupied the few calls that a consumer may have in progress, for 3 s and then 20 s each, and a share that had failed once queued behind them all.

**Fix.** Those limits exist for the size of the responses. A share now gets one of those calls only after its range has answered a probe, which returns no change. 1,024 first probes and 1,024 repeated ones can be in progress. The puts arrived after 0.3 s.
A priority by the number of failures was rejected: it does not help a consumer that has just started.

**Test.** `TestManyRangesWithoutQuorumDelayNoOther`.

**Cost.** One more round trip for each range at a consumer's start and after a failover. Each 1,024 dead ranges can still delay others by 3 s. Before cluster version 5 the former limits apply, since a node of 0.4 answers a probe with a page.
