# A superseded cycle stored a summary that could name later objects

**Found by** model-run checks of recovery and of delayed commands, by reading.

**How it showed.** If another epoch is issued during a walk, the system range refuses the cycle's point, but its summary was already the newest in the bucket, and `recover list` showed it. A test reproduces that much.
Its manifests can name objects of the later epoch. `recover cluster` adopts only the epochs up to the point's ID, so it would look for those objects under the new cluster's ID.

**Cause.** The summary is stored before the entry that checks the epoch.

**Fix.** After the walk, an empty entry in the system range confirms that the epoch is still the cycle's. No object that the walk has seen can then have a later one.

**Rejected.** Storing the summary after the entry: the state would then keep a point that may never exist.

**Cost.** One entry in the system range per cycle.

**Test.** `TestSupersededCycleStoresNoSummaryWithLaterObjects` in internal/tiering/gc.
