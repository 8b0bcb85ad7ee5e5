# Wake-ups at a light load

Six nodes with 60 replicas each shared five CPUs of a busy virtual machine with the load generator, at 8,000 puts/s for 6 s.
The same build varies by about 10% between runs. A node spent 432 µs per put, over 70% of it in the kernel.

## Changes

Each row adds to those above it. One run each, unless it has more values.

| Change | µs per put | Put p50 in ms | Per 1,000 puts: syncs, writes to peers | Idle node, % of a core |
|---|---|---|---|---|
| None | 432 | 2.5 | 717, 1,955 | 4.5 |
| Raw system calls on sockets, the yield pipe and the event of a direct write (`rawio`) | 419 | 1.9 | 900, 2,010 | 2.4 |
| A small write that extends a log segment appends zeros; the ballast's files are listed every 2 s | 451 | 1.4 | 1,141, 2,084 | 1.9 |
| One processor (`GOMAXPROCS=1`, later `parallelism`) | 215 | 1.7 | 846, 1,903 | 1.8 |
| A `Writer`'s puts leave at shared clock ticks | 155, 180 | 7.6, 8.1 | 280, 1,180 | 2.1 |
| A sender to a peer yields first on one processor | 170, 170 | 6.9, 6.5 | 260, 990 | 1.8, 2.1 |
| Periodic tasks share the multiples of 100 ms; [batched acknowledgements](client-path.md#acknowledgements-in-batches) | 136 | 7.4 | 284, 1,002 | 1.3 |
| The WAL's writer and a session's sender yield first too | 148, 145, against 152, 157 | 8.3, 7.3 | 240, 950 | |

The first build, run again right after the last row, had 413 µs and 3.1%.
The first two made each step cheaper and so made more of them: with spare processors, a faster sync only has fewer puts. A sync fell from about 155 µs to 47.
One processor without them gave 388, because the blocking `fdatasync` of a growing file handed the processor to another thread each time.

## One processor

A goroutine that becomes runnable wakes a second thread while a processor is idle, and a put crosses about ten goroutines. `parallelism` therefore sets `GOMAXPROCS` to 1 after a second below 1.2 cores and 5 MB/s of input.
One sample of 20 ms above 0.75 cores, a late sample or 256 KiB of input restores it. Merging the goroutines by hand would not help gRPC's.

The first limit was 0.6 cores, which was wrong: 30 nodes with 75,000 ranges on 32 quiet CPUs each had 24 workers and used 0.67 cores at 1,333 puts/s, so none was ever reduced. That run cost 499 µs per put.
The higher limit took three nodes at 7,000 puts/s, sent without the clock ticks below, from 328, 364 and 361 µs to 283, 301 and 333.

## Where to wait

[Waiting at each stage](adaptive-batching.md) delays a put four times, and a node cannot tell a closed loop, which any wait slows, from an open one. A `Writer` can: its caller does not wait.
So only its puts wait, once, for a multiple of 1 to 8 ms on the clock. All leaders then start together, and one sync also covers the ranges that a node follows. Blocking calls never wait for this.

## Not kept

| Idea | Result |
|---|---|
| `GODEBUG=schedtrace` with a huge period, which keeps the monitor thread from its sleep and so from restarting its polling | 432 to 384. It cannot be set from within the program, and prints to the log. |
| A timer slack of 400 µs on all threads, with one processor | The monitor thread fell from 17% to 11% of the profile. All timers get later, and it needs a build without cgo. |
| No `statfs` on the ticks of an idle node | 1.83% of a core became 1.76% on nine nodes, within the noise. The disk's state would be up to 1 s old. |
| Reducing again 200 ms after a background job, instead of 1 s | 248 and 207 µs against 203 and 234, with 7,500 replicas a node. |
| A raw `io_submit` | Not built. It can wait for the file system's journal, which would stop the heartbeats too. With the `fstat` before it, it is why the monitor thread still runs. |

## What is left

On 30 quiet nodes with 75,000 ranges and 40,000 puts/s, one run with the higher limit cost 453 µs per put, with 2.5 writes to peers, at a p99 of 16 ms. That is far above the six nodes below, and was not profiled. Whether the nodes were reduced, and how many peers each had, is unknown.

With 7,500 replicas on each of six nodes, a put costs 206 µs: a fifth in socket calls, 14% in the scheduler, 13% in the monitor thread, 11% in the WAL and 17% in the workers.
A period of 8 ms holds 11 puts per node, and still needs an append and an acknowledgement for each peer, and two or three syncs. A longer period would pass a p99 of 20 ms.

An idle node of the sparse layout used 1.7% of a core on a quiet machine, 25 s after a heavy load. A third of an idle node's profile is its heartbeats, and another third the runtime's wake-ups for them.
