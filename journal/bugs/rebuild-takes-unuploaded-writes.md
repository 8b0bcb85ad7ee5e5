# A rebuilt table held writes that were not uploaded

**Found by** two model-run tests, on real processes.

**How it showed.** After the rebuild of a lost object, a recovery point had half of an atomic write for 200 of 200 meters.

**Cause.** The replacement took all hot entries of the damaged span from its oldest generation on. Flushed writes thus entered the manifest, but only inside that span, and below runs with older values.

**Fix.** It takes only uploaded generations, by span, since the sides of a merge differ.

**Rejected.** Ending at the table's newest generation. A later tombstone that a compaction has dropped with its key would be missing, and the key would return.

**Tests.** `TestRebuildTakesOnlyUploadedWrites`. The simulator now loses and corrupts objects, and has this as a planted bug.

**Cost.** None.
