# A start trusted a table file's replacement of equal size

**Found by** a model-run reading of the engine, and then shown on real processes.

**How it showed.** On stopped nodes, files of zeros with the same sizes took the names in `tables/`. The start replaced the intact links by links to those, and the keys were lost.

**Cause.** Two inodes of equal size were taken for a `cp -r` of the data directory, to save reading the hot tier.

**Fix.** Checksums decide. The name wins if all its tables pass, or if it has some intact tables and the link has no more. The WAL already compared contents.

**Rejected.** Marking the winner as lost from its first corrupt table on. After a `cp -r`, one flipped bit would then damage every range with a later table in that file.

**Cost.** The first start after a copy without hard links reads all hot tables once. Other starts read none.

**Tests.** In internal/storage/engine: the case "other content of equal size/stopped" of `TestChangedFileIsRestoredOrReported`, and `TestCorruptTableInCopiedDirectoryAffectsNoOtherTable`.
