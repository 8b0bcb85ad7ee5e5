# Memory for responses

**Problem.** Only requests were counted. A get is 30 bytes and its answer up to 4 MiB, so 2,000 concurrent gets took nodes with `--memory-limit 512MiB` to 6 and 7.9 GiB.
The bytes are held in four stages: the block being read and decompressed, the stream's queue, the forwarding node's batch, and gRPC's send queue.

| Option | Verdict |
|---|---|
| Reserve 4 MiB for every read | Not built: a 512 MiB node would run four gets at a time. |
| A size limit in the request, and a status that reports the size | Not built: it changes the wire format, released clients would stay unbounded, and every large value takes two rounds. |
| Block the read's task until there is memory | Not built: memtable gets run on the worker, and a waiting task holds its blocks and its view. |
| Reserve without waiting; if refused, drop everything, queue and read again | Chosen. Only an overloaded node reads twice. |

**What the simple version misses.**

- A compressible 4 MiB value has a small block, so the decompressed size needs its own check.
- gRPC's `Send` returns while a message of any size is still queued. A unary response is released when gRPC frees its buffer; a stream sends an empty frame, which blocks until the large one has left.
  A transport that fails frees nothing, so closing the connection releases the rest.
- Batches that each hold a part of the budget and wait for more would deadlock. One of them may exceed it.
- Serving and forwarding cannot share a budget, since a forwarded read holds one while it waits for the other.

**Result.** `go test ./test -run TestLargeReadsStayWithinMemoryLimit -full -v`, one run with `GOMAXPROCS=4` on a busy machine: 2,000 concurrent reads of 4 MiB through the Go client, gRPC and RESP,
from memtables, hot tables and the bucket, and beside 4,000 callers that read nothing. All 16,000 succeeded, and the highest resident size was 489 MiB, near the runtime's soft limit.

The checks before the read matter by themselves: with only the check of the finished response, 1,000 reads of 1 MiB on a stalled stream allocated 1,003 to 3,019 MiB.
A get of up to 1 KiB pays 51 to 61 ns and no allocation (`BenchmarkSmallGet`).
