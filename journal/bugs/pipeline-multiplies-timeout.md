# Each pipelined MSET or DELPREFIX took its own 10 s in an outage

**Found by** two model-run tests of the clients.

**How it showed.** Five `MSET`s of one meter were answered after 10, 20, 30, 40 and 50 s. So were `DELPREFIX` and `SET` in turn.

**Cause.** Those commands end the node's internal pipeline, and a key's failures lasted for only one.

**Fix.** The session keeps the failures of keys, and of the parts of range deletions, until it reads more input. A failed range deletion shares its error with later ones. Writes in the part that failed get one attempt: refusing them, as the first version did, was wrong for a range that refuses only its range deletions. A write that succeeds clears its keys' failures; the first version omitted that for range deletions, which a model-run check found.

**Rejected.** Keeping them until the connection is idle: under a steady stream, a key would fail long after its range had returned.

**Cost.** A check of an empty set for each step. At most 4,096 keys are remembered.

**Test.** `TestFailureIsSharedAcrossAtomicWritesAndRangeDeletions` in internal/server/resp.
