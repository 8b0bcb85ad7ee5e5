# The simulator's collection check timed out during table upgrades

**Found by** seed 4412319 of the simulator, at `213d0c24`.

**How it showed.** "collection after the faults ended: the bucket holds the objects ...", with a few unreferenced objects.

**Cause.** The check was wrong: no garbage stayed, and each attempt saw other objects. The final compaction had written about 20
tables of one range in format version 1 (`Version1Share` was 0.4). Compaction upgrades one table of a range per poll, every 4 s,
and 40% of those jobs wrote version 1 again, so the upgrades took more than the check's two minutes. Each attempt took 18 s,
mostly to read the named snapshots, and so included an upgrade that followed its collection. The attempts saw 19, 17, 12, 8, 6, 1
and 0 version 1 tables. The next one would have passed.

**Fix.** The two minutes restart whenever the number of references to version 1 tables reaches a new minimum. The bucket must
still hold exactly the referenced objects, and without such progress the timeout is the same. The product is unchanged.

**Cost.** None.

**Test.** `TestCollectionTimeoutRestartsOnlyWhileUpgradesProgress`, which also shows that lasting garbage fails the check.
That seed passes with the change at that commit.
