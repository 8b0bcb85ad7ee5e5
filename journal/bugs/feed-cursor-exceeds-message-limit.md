# A large cursor took a feed's response above 6 MiB

**Found by** two model-run tests, on real processes.

**How it showed.** With 1,200 boundaries of 1,000 bytes and a value of 4 MiB, or 900 boundaries of 4,000 bytes, a gRPC stream ended with `RESOURCE_EXHAUSTED`.

**Cause.** The cursor shared a message with a batch, and holds both bounds of each position.

**Fix.** A cursor above 256 KiB follows its batch in a message of its own. One above 5 MiB is compressed, which also stores each boundary once.
A cursor in several messages was rejected, since existing clients would store a part. Joining positions was rejected, since the sequences of two ranges are unrelated. A cursor thus still grows with its boundaries, and feed.md states the limit.

**Test.** `TestLargeCursorFollowsItsChangesInAnotherMessage`, `TestLargeCursorHasEachBoundaryOnce`.

**Cost.** From cluster version 5, such a cursor has a format that programs of 0.4 cannot read.
