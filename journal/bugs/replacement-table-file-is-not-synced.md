# A node adopted a copy of a table file without syncing it

**Found by** a model-run reading of the engine, and then shown on the in-memory disk. It was not run on real processes, since it needs a power loss.

**How it showed.** An equal copy took a table file's name. The node verified it from the page cache, and replaced the link to the synced original. After a power loss, neither name had the tables.

**Cause.** Only the node's own copies were synced. The running check and the start had the same mistake.

**Fix.** `syncSource` syncs another process's file and its directory before the node adopts it.

**What stays open.** A file that is rewritten in place between two checks, or on a stopped node, keeps its size and inode number. The node does not notice, so the writer has to sync it.

**The same mistake elsewhere.** A start relinked an equal copy of an older WAL or checkpoint segment, and synced only the last two segments. It now syncs such a copy first; `TestReplacedSegmentsAreSyncedBeforeTheirLinksAreReplaced` shows it on the in-memory disk.

**Cost.** Two syncs for each adopted file.

**Test.** `TestReplacementIsSyncedBeforeLinkIsReplaced` in internal/storage/engine.
