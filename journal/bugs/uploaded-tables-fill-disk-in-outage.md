# Uploaded tables stayed on the disk during a bucket outage

**Found by** a model-run check of disks.

**How it showed.** With a stated backlog limit of 150 MiB, an outage refused writes after 10 MiB if two ranges had merged before it, and otherwise after 60 to 74 MiB.

**Causes.**
- A merge ordered the hot tables by creation time, and eviction stops at the oldest table that is not uploaded. One old key of a quiet range so kept all uploaded tables of the other.
- An upload held the range's whole list of tables while it waited for the bucket, so evicted tables were not freed.

**Fix.** A merge puts both sides' uploaded tables at the old end, which is correct because their keys are disjoint. An upload holds only the tables that it reads.

**Rejected.** An upload at each merge would add a run each time, and cannot work during an outage.

**Cost.** One more `Version` per range and upload.

**Tests.** `TestUploadedTablesStayEvictableAfterMerge` and `TestBlockedUploadHoldsNoEvictedTable` in internal/tiering.
