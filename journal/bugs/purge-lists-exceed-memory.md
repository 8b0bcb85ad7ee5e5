# Purge lists with long bounds exceeded the memory limit

**Found by** a model-run check of the memory budget for range deletions.

**How it showed.** After 32 deletions of 4,000-byte prefixes in each of 600 empty ranges, nodes with a limit of 256 MiB reached 414 MiB in a collection and 349 MiB in a restart.

**Cause.** Each range deletion also enters `State.Purges`, with its whole bounds: up to 256 KiB for each range, which every checkpoint of the state encodes again. The budget counts only the deletion maps.

**Fix.** A purge may include keys that were not erased, so its bounds are cut to 64 bytes, with the end rounded up. A list of 32 purges then has at most 4 KiB of bounds.
`DeleteRange.ShouldShortenPurge` selects the rule, so older entries replay as before.

**Not chosen.** Counting the lists in the budget would refuse deletions for hours, since only the collector ends a purge.

**Cost.** One field in the entry. If many keys share a prefix of more than 64 bytes, a deletion among them makes the collector rewrite older objects that hold any removed key with that prefix.
Lists that `f6a8410` stored keep their bounds until the collector ends them.

**Test.** `TestPurgeHasShortBoundsThatContainTheDeletion` in internal/replication/rangestate.
