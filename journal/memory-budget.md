# One memory budget for all requests

**Problem.** Each earlier fix gave one interface shares of `--memory-limit`. Their sum was several times the limit, and nothing bounded the streams of many Go clients.
With all kinds of request at once (`TestAllKindsOfRequestStayWithinMemoryLimit`), three nodes with a limit of 256 MiB peaked at 948, 501 and 552 MiB.

| Option | Verdict |
|---|---|
| Smaller fixed shares that add up to the limit | Not built. About 20 pools each need one value of 4 MiB, and one kind of load alone would get a twentieth of the memory. |
| One semaphore | Not built. Requests that wait for the bucket or a dead range would fill it, which the separate pools exist to prevent. |
| Only counting, without a measurement | Not built. Memtables, logs, caches and jobs alone can exceed the limit, and the estimates are wrong by a factor of up to three. |
| Accounts that may hold as much as remains free, in a capacity that follows the live heap | [Chosen](../internal/platform/memorybudget/README.md). The pools stay, and each also has an account. |

A stream's message waits for memory when its length arrives, since even a refusal must decode it. Its requests are then admitted or refused with the answer of an overloaded leader, which released clients already throttle on.

## Steps

Peak RSS of the worst node in MiB, at a limit of 256. Three nodes and the load shared three CPUs of a busy machine.

| Change, each added to the previous | Peaks |
|---|---|
| None | 948 |
| Streams, unary calls and pools count in the budget | 307 |
| Memtables, logs and caches shrink above the target; smaller queues to peers | 299 |
| Batches are decoded and encoded in parts; a Raft snapshot flushes large memtables first | 255, 261 |
| Large writes are paced above the target; fewer copies in the WAL and in tables | 247, 241 |
| A lower target | 257, 242, 233, 249 |
| A cap on the single large requests of all pools; smaller buffers of connections | 229 to 243 in five runs |
| The same with `GOMAXPROCS=32`, and with 8 | 273, 276; 244, 237. Hence one core for each 32 MiB. |

In version 1 memory cgroups of 256 and 2,560 MiB, with `-mixed-memory-limit`, no node was killed in one run each of 30 and 40 s. They peaked at 222 and 2,056 MiB.
An earlier run at 2,560 MiB had reached 2,517. The probable cause was the population of the heap, which ignored pages outside its region and now follows the resident size.

A cgroup that was lowered from 768 to 330 MiB before a load for 768 killed the node twice. The causes were the buffers of RESP connections, and the frames of refused gRPC calls. It then survived one run, with an RSS of 345 MiB.

On 32 cores the load still reached 253 to 319 MiB, until [large requests followed the measured heap](bugs/large-requests-ignore-the-heap.md).

## Wrong first versions

A second model-run test found these.

- One queue for all large messages let three clients on slow links, or 40 paused ones, starve the others. A slow message now moves to a pool of its own.
- Counting a gRPC message three times refused a third of the batches that a node of 4 GiB had served before.
- The messages of `DeleteRange` and of the health service were in no budget.
- Each port took all memory for its own connections, whatever TLS adds. Closed connections also stayed in memory, through the timers of refused calls.
- A test with 60 large puts passed, and hid that [compactions](bugs/compaction-holds-a-value-of-each-run.md) exceed the limit.

## Costs

- Single kinds of load at 256 MiB, in one run of 6 s each, before and after: 288 and 311 Go batches, 104,772 and 109,025 unary puts (and 2,452 refusals), 2,613 and 4,901 RESP pipelines, 31 and 74 puts of 4 MiB.
- A plain put adds one addition under a mutex that it already held, and each frame a few atomic operations. The main job was not measured.
- Fewer connections fit a small limit, and above the target a leader takes two large writes a second.

## Open

- Under the mixed load on three CPUs, most kinds make little progress, as before. Large gRPC reads and batches succeed only once others have ended. 80,000 concurrent gets of 4 MiB had no success in three minutes.
- A lowered cgroup limit is noticed within 5 s. Open connections, the sizes of upload objects and cached versions do not shrink.
- [Large values at the minimum limit](bugs/large-writes-exceed-minimum-memory.md).
- Unknown outcomes without a fault at 2,560 MiB recur when the nodes and a mixed load share three CPUs and have disks of 1 GiB, before and after the pacing (7 and about 200, in one run each). Most had waited for disk space until their deadline. Why those are not refused was not examined.
