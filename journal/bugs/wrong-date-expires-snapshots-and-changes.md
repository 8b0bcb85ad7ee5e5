# One wrong date on all nodes and the bucket deleted snapshots and the changes of feeds

**Found by** a model-run review of the design, and shown in simulated time.

**How it showed.** After a restart a year ahead, a snapshot with a TTL of 90 days and a feed's changes were gone for good. A key with a rule of 90 days stayed.

**Cause.** Both compared a stored time with the date of a majority. Only retention asked whether running voters had measured that time.

**Fix.** Both use retention's timeline, through `State.findCutoff`. The system leader records the time at once when a snapshot is due, and often enough for a short `feed_retention`, so neither waits for the idle interval of a minute.

**Limit.** A cluster that `recover cluster` has filled has no timeline from before its own creation, so it trusts the date at which it was created for the snapshots that it adopts.

**Test.** `TestWrongDateAtStartExpiresNoSnapshotAndNoChange`.

**Cost.** Both expire later by the cluster's downtime, unless `retention resume` confirms it. `retention_delayed` reports that above 10 minutes.
