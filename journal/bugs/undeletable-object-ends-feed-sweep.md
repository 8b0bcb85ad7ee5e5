# One undeletable object ended each sweep of a feed's changes

**Found by** a model-run review of the design, and shown on real processes.

**How it showed.** The bucket refused to delete one of 2,500 expired objects, and 1,500 others stayed with their erased values.

**Cause.** The sweep returned at the first failed request.

**Fix.** It continues after the failure of single objects, as collection does, and logs a warning with the first. The expiry of snapshots now also continues after one that fails.

**Test.** `TestSweepContinuesAfterUndeletableObjects`.

**Cost.** None.
