# Small writes exceeded the minimum memory limit

Found by a model-run check of the [write budget](pipelined-writes-exceed-memory.md). It is older than that budget.

**Symptom.** With 36 RESP connections that pipeline values of up to 600 bytes, the peak RSS was 178 to 196 MiB at a limit of 128 MiB, and 145 to 163 MiB on the node without clients. At 256 MiB it was 260 MiB, and up to 321 MiB with TLS and stops.

**Cause.** At 128 MiB, Go's soft limit is 107 MiB, and mapped files add 33 MiB. The anonymous part alone also reached 145 MiB. One sampled heap profile of the clients' node had 98 MiB in use, with no dominant owner: 21 MiB of sized pool buffers, 11 MiB of other byte buffers, 11 MiB of RESP input, 9 MiB of gRPC buffers and 8 MiB of pipeline steps and commands. Another node had 67 MiB.

**Fix.** The soft limit leaves room for the whole executable, so it is 79 MiB. Below 312 MiB, memtables and calls take their shares of 1.5 times what exceeds 104 MiB, the fixed cost of a node.
Input buffers of 128 KiB have a budget, and that for larger ones falls from 16 MiB to 6 MiB.

Peak RSS of the clients' node in MiB, and acknowledged writes, for loads of 12 s. Each is one run, with three clusters on four cores of a busy machine.

| Limit and change | 36 pipelines of 600 bytes | 1,000 connections | 30 `SET`s of 4 MiB |
|---|---|---|---|
| 128 MiB, none | 161; 262,000 | 227; 167,000 | 189; 83 |
| Soft limit, shares, budget for input buffers, padded pool classes | 118; 170,000 | 165; 95,000 | 173; 71 |
| Also 6 MiB for large input, and compact connections | 114; 174,000 | 151; 115,000 | 129; 79 |
| 256 MiB, as in the second row | 222; 400,000 | 214; 296,000 | 233; 126 |

The changes within a row were not measured separately.

**Cost.** A third of the throughput of these pipelines at 128 MiB. The soft limit is unchanged from 576 MiB on.

**Second fix.** On 32 CPUs the test still failed in 2 of 7 runs, with peaks of 118 to 132 MiB; on 4 CPUs it reached 121 MiB. The live heap of the clients' node was often 70 MB, above the collector's goal, with 14 MB of pipeline steps, up to 9 MB of RESP input and 12 MB of frames.
The RESP budgets for writes and input buffers still took their shares of the whole limit, so they admitted four times the writes that the call budget accepts. They now use the same smaller base.

| Change | Peak RSS in MiB on 32 CPUs | On 4 or 8 CPUs |
|---|---|---|
| Smaller RESP budgets | 106, 107 | 115 |
| Also 40 MiB instead of 36 for the executable, of which up to 39 were resident | 98, 101 | 105, 108 |

The test took 27 s instead of 41 to 57 s on 32 shared CPUs.

**Test.** `TestSmallRedisWritesStayWithinMinimumMemoryLimit`, which checks the peak RSS with mapped files.
