# A closed connection made an overflow table count as corrupt

**Found by** a model-run test, on real processes.

**How it showed.** While the bucket closed connections without a response, `verify` reported corrupt data, and a replica that its range needed was marked as damaged.

**Cause.** The error wrapped the connection's `io.EOF`, which a table's reader takes for a truncated file.

**Fix.** The error of an unavailable overflow store no longer wraps its cause.

**Test.** `TestClosedConnectionIsNoCorruptOverflowTable`.

**Cost.** None.
