# A gRPC scan page showed part of an atomic write

**Found by** a model-run check of clients' requests against the promises.

**How it showed.** With 70,000 deleted keys between two keys of a group, 50 of 50 pages had one key from before an atomic write and the other from after it. A slow bucket did the same.

**Cause.** The node appended reads until the page was full, also when the leader had ended one early inside its range.

**Fix.** A page continues only at a range boundary, and drops the next read if that boundary has gone meanwhile, as in the realignment of a key group. Reads of a snapshot are still joined.
Continuing a page that has no entry yet was rejected: it has already shown keys as absent.

**Test.** `TestScanPageHasOneReadOfEachRange`.

**Cost.** A scan over many deleted keys or a slow bucket takes more pages, of which some are empty.
