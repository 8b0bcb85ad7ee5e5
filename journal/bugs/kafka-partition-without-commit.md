# The sink skipped deleted records of a partition that had no commit

**Found by** a model-run check. No release had it.

**How it showed.** The store was full from the sink's start, retention deleted records, and a restarted sink continued without an error.

**Cause.** A gap is noticed at the committed offset, and a partition had none until its first batch was stored.

**Fix.** The sink commits the offset of a partition's first record before it writes. Records that are deleted before any sink has fetched from their partition still go unnoticed.

**Test.** `TestRecordsDeletedBeforeTheFirstWriteStopTheNextSink`.
