# A stage on a memtable without a chunk

One of 400 simulator seeds (993184) found it, shortly after [staged entries](../staged-entries.md) were added and before any release had them. A node panicked in `RecordStage.PublishRecord`.

**Cause.** A stage opened on any memtable with data bytes. A feed's span change counts as data but adds no record, so once the feed had stopped, a stage could open on a memtable without a chunk. It took that missing chunk for the absence of a second one.

**Fix.** A stage opens only on a memtable with a record.

**Test.** `TestWritesFollowMemtableWithOnlyASpanChange`.
