# Slow gRPC feed consumers took a node to three times its memory limit

**Found by** two model-run tests, on real processes.

**How it showed.** Eight streams that were behind on 64 ranges with values of 4 MiB took 1,683 MiB at a limit of 512.

**Cause.** Each stream's consumer kept up to 112 responses, outside every budget.

**Fix.** A node's streams share an eighth of the limit, of which one gets at most half. A call reserves the size of the consumer's recent responses. One that arrives larger than fits is dropped and requested again, unless it is the consumer's only one. The same test now peaks at 412 MiB, from 396 before the streams.
Reserving the largest possible response was rejected: it would leave a stream three polls at a time for all nodes.

**Test.** `TestSlowConsumerReadsAheadWithinItsMemoryBudget`.

**Cost.** On a node with under 1 GiB, or beside slow streams, a stream catches up with fewer concurrent reads.
