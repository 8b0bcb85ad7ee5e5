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

The longest period trades latency for CPU. Six nodes with 120 ranges at 8,000 puts/s on four CPUs of a busy machine, in two windows of 6 s each:

| Longest period | µs per put | Put p50, ms | Put p99, ms |
|---|---|---|---|
| None, `52b897d` | 336, 337 | 2.3, 2.6 | 9.7, 10.9 |
| 1 ms | 227, 226 | 2.5, 2.4 | 9.7, 9.6 |
| 2 ms | 203, 212 | 3.4, 3.1 | 11.3, 9.0 |
| 4 ms | 176, 178 | 4.7, 4.4 | 13.1, 11.5 |
| **8 ms** | 145, 149 | 6.9, 6.9 | 15.0, 15.4 |

So a busy `Writer`'s median is three times that of 0.3 at a light load, by choice. Its caller does not wait, `Flush` ends the delay, and the p99 stays within 20 ms.

## Thirty nodes

Two runs with 75,000 ranges and 40,000 puts/s had cost 499 and 453 µs per put, and were taken for a regression from the 312 quoted for 0.3. That was wrong: side by side, 0.3 takes 590.

```sh
tierkv dev --nodes 30 --data-dir DIRECTORY
tierkv bench meters --meters 75000000 --tiered-meters 600 --ranges 75000 --rate 40000 --warmup 10s --duration 8s --windows 6
```

The machine had 32 otherwise unused CPUs, so a node has 24 workers. Rows are consecutive windows of three clusters, between which a temporary build changed its switches.

| Cluster | Variant | Reduced nodes | µs per put | Put p50, p99 in ms |
|---|---|---|---|---|
| `52b897d` | | | 433 | 1,729, 2,949 |
| | | | **590** | 5.7, 13.5 |
| 24 workers | | 17 | 355 | 198, 1,991 |
| | A node's workers tick together | 21 | 347 | 8.4, 15.1 |
| | All nodes tick together | 27 | 326 | 8.3, 15.3 |
| | | 29 | **306** | 8.1, 14.7 |
| | Ticks together, and a reduction never ends | 29 | 276 | 8.1, 15.4 |
| | All nodes tick together | 26 | 306 | 8.2, 15.3 |
| 3 workers | | 23 | 267 | 10.9, 1,507 |
| | All nodes tick together | 28 | 264 | 8.0, 14.2 |
| | The same, and a reduction never ends | 29 | 245 | 8.0, 14.4 |

- Each first window had a stall of unknown cause, in both releases. The host kept the CPUs waiting for 26 to 38 s in each run.
- Nodes need up to 40 s after a stall to be reduced again, since each short reduction doubles the wait. The two early runs probably measured that time.
- **Shared ticks were a wrong guess.** The commit heartbeats of 24 workers looked like half of the writes to peers. Nine local nodes gave 220, 213 and 239 µs with shared ticks and 238 twice without, and 30 show no gain. Not kept.
- A reduction that never ends would save 7% to 10%, but a node needs its processors for a collection or a catch-up.
- A node's profile has 21% in sending to peers, 10% in receiving, 21% in the workers, 15% in the search for runnable goroutines, 6% each in gRPC's writer and the WAL, and 4% in periodic scans of the replicas.

Nine nodes with 22,500 ranges and 9,000 puts/s on four busy CPUs took 240 µs, against 345 for `52b897d`, in one run each.

## Not kept

| Idea | Result |
|---|---|
| `GODEBUG=schedtrace` with a huge period, which keeps the monitor thread from its sleep and so from restarting its polling | 432 to 384. It cannot be set from within the program, and prints to the log. |
| A timer slack of 400 µs on all threads, with one processor | The monitor thread fell from 17% to 11% of the profile. All timers get later, and it needs a build without cgo. |
| No `statfs` on the ticks of an idle node | 1.83% of a core became 1.76% on nine nodes, within the noise. The disk's state would be up to 1 s old. |
| Reducing again 200 ms after a background job, instead of 1 s | 248 and 207 µs against 203 and 234, with 7,500 replicas a node. |
| A raw `io_submit` | Not built. It can wait for the file system's journal, which would stop the heartbeats too. With the `fstat` before it, it is why the monitor thread still runs. |

## What is left

With 7,500 replicas on each of six nodes, a put costs 206 µs: a fifth in socket calls, 14% in the scheduler, 13% in the monitor thread, 11% in the WAL and 17% in the workers.
A period of 8 ms holds 11 puts per node, and still needs an append and an acknowledgement for each peer, and two or three syncs. A longer period would pass a p99 of 20 ms.

An idle node of the sparse layout used 1.7% of a core on a quiet machine, 25 s after a heavy load. A third of an idle node's profile is its heartbeats, and another third the runtime's wake-ups for them.
