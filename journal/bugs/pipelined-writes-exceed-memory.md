# Pipelines of small `SET`s took twice the memory limit

Found by a model-run check of the clients. `f6a8410` has it too.

**Symptom.** With 200 connections and pipelines of 2,000 `SET`s of 10 bytes, a node took 504 MiB of a limit of 256 MiB, and soon refused writes as overloaded. With 500 and 1,000 it took 647 MiB.

**Cause.** A write of one key reserved nothing, so each connection held up to 4,096 steps.

**Fix.** Beyond 32 in a part, each reserves 1 KiB of a budget of 1/16 of the limit. Without room the part ends, so no write waits for another connection. The first load peaks at 227 MiB and the second at 260 to 271 MiB, both without errors. These figures include the mapped binary.

**Rejected.** The pool for the keys of reads: clients that slowly read large batches would shorten the parts of all writers, and writers would send `DEL`s to the slow pool.

**Cost.** While the budget is full, a pipeline takes one round of replication, or in an outage one timeout, for each 32 writes.

**Input buffers.** Each connection also had an input buffer of up to 128 KiB outside all budgets, so 1,000 connections took 288 MiB. Those buffers now share 1/32 of the limit, and a connection without one reads 16 KiB at a time.
An idle connection also kept its previous buffer, of any size, through an empty slice of it. It now returns its buffer after 1 s, and the number of connections follows the memory limit (`TestInputBuffersOfManyConnectionsStayWithinMemoryLimit`).

**Left open then.** At 128 MiB, 1,000 connections that all write at once [took 151 MiB](small-writes-exceed-minimum-memory.md), until [the budget for all requests](requests-together-exceed-memory.md).

**Test.** `TestPipelinedWritesAreBoundedAndDoNotBlockOthers`.
That test first required the excess in every run, and failed CI once: the peak depends on when the collector runs and on how many connections overlap. Both tests of the peak RSS now require only that the load without the trigger stays within the limit.
