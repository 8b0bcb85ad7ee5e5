# Snapshot chunks stayed small behind a long round trip

Found by a model-run check of the fixes of replication.

**Symptom.** With a round trip of 220 ms and no bandwidth limit, 40 MiB took 151 s. The previous release took 18 s.

**Cause.** The fix for slow links grew a chunk only if its whole call took less than 200 ms.

**Fix.** Only the time beyond the link's base round trip counts. Heartbeats measure that, and it does not rise while the node fetches snapshots.

**Rejected.** The current round trip includes the queue that the chunks form, so they would grow on a slow link again. So would they with the fastest chunk as the base.

**Cost.** A latency that rises during a transfer counts as queueing until the node has fetched nothing for 10 s.

**Test.** `TestSnapshotChunksGrowDespiteALongRoundTrip`.
