# Each pipelined MSET or DELPREFIX took its own 10 s in an outage

**Found by** two model-run tests of the clients.

**How it showed.** Five `MSET`s of one meter were answered after 10, 20, 30, 40 and 50 s. So were `DELPREFIX` and `SET` in turn.

**Cause.** Those commands end the node's internal pipeline, and a key's failures lasted for only one.

**Fix.** The session keeps the failures of keys, and of the parts of range deletions, until it reads more input. A range deletion shares only a lack of availability, and only with the keys of the range that failed.

**Rejected.** Keeping them until the connection is idle: under a steady stream, a key would fail long after its range had returned.

**Cost.** A check of an empty set for each step. At most 4,096 keys are remembered.

**Test.** `TestFailureIsSharedAcrossAtomicWritesAndRangeDeletions` in internal/server/resp.
