# A rolling restart lost outcomes on a slow link (fixed)

**Found by** a model-run test of a default `Writer` on a link of 20 Mbit/s: 2,179 to 6,171 writes ended as unknown in each of three graceful rolling restarts.

**Cause.** Each connection put up to 8 MiB into the link's buffers, 10 s for three of them. A write's deduplication window of 10 s starts when it is sent, so its retry came too late.
The [limit of writes in flight](slow-link-loses-outcomes.md) did not help: it counts no bytes, starts at 4,096, and is lifted whenever answers pause.

**Fix** (`router/transit.go`). A connection bounds the bytes that its node may not have read. A response confirms its frame and all earlier ones, and a handshake confirms a full window whose requests wait at the node.
The bound starts at 1 MiB, doubles with each round trip while it is used and frames take under 0.5 s more than the fastest, and shrinks from 1 s on.

**Rejected,** by calculation. A stopping node could keep its streams until their frames have arrived, with a late redirect counted as having no effect. Those frames alone can take 10 s, and a crash would still lose outcomes.

**After.** No error in three runs: graceful with values of 100 and 1,000 bytes, and with kills. The link still carries 24,000 puts of 1,000 bytes in 10 s.

**Cost.** The first burst of a connection above 1 MiB takes up to three more round trips. Requests that wait at the node delay those behind them by 50 ms for each doubling.

**Tests.** `transit_test.go` in internal/routing/router.
