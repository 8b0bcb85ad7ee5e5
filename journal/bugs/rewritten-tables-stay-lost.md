# Ranges stayed without a leader after their table files were written back

**Found by** a model-run check of tiering, on real processes.

**How it showed.** The table files of all nodes were emptied, and got the same bytes back 5 s later. No range served until its nodes restarted.

**Cause.** A regression of [the check for truncated tables](running-node-misses-emptied-tables.md). Nothing cleared `hotFile.isDamaged`, and the check skipped the lost part of a file.
`findCorruptTables` believed that record before it verified any checksum.

**Fix.** For a damaged file, the check verifies the first lost table in each source. If it passes, `restoreFile` measures the file again, syncs it, and shrinks or clears the damage.
Lost bytes need their checksums even in the original inode, since a copy in progress or `truncate -s` gives the file its size without its content.

**The same mistake elsewhere.** A file that was absent at the start stayed lost too. A damaged file that was extended with zeros was trusted up to its new size at its next restoration.

**Cost.** While a lost table is referenced, each check opens both names of its file, and reads at most the tables up to that one.

**Tests.** `TestRangesServeAfterTruncatedTablesAreRewritten` in internal/server/node; `TestLostTablesAreIntactAfterRewrite` and `TestLostTablesStayLostAfterExtensionWithZeros` in internal/storage/engine.
