# Small writes exceed the minimum memory limit

Found by a model-run check of the [write budget](pipelined-writes-exceed-memory.md). It is open, and older than that budget.

**Symptom.** With 36 RESP connections that pipeline values of up to 600 bytes, the peak RSS was 178 to 196 MiB at a limit of 128 MiB, and 145 to 163 MiB on the node without clients. At 256 MiB it was 260 MiB, and up to 321 MiB with TLS and stops.

**Cause.** At 128 MiB, Go's soft limit is 107 MiB, and mapped files add 33 MiB. The anonymous part alone also reached 145 MiB. One sampled heap profile of the clients' node had 98 MiB in use, with no dominant owner: 21 MiB of sized pool buffers, 11 MiB of other byte buffers, 11 MiB of RESP input, 9 MiB of gRPC buffers and 8 MiB of pipeline steps and commands. Another node had 67 MiB.

No fix was tried. A soft limit with room for the mapped files would be below that heap, so several budgets would have to shrink together.

**Test.** `TestKnownIssueSmallRedisWritesExceedMinimumMemoryLimit`, which checks the peak RSS with mapped files.
