# Plain puts without a call each

At 600,000 puts/s, the path from a client's socket to the proposal, and from the commit to the response, was 12% of the nodes, or 1.7 µs per put.
A first reading gave 2.2 µs, because `ClientListener.serveConnection` also reads the links between nodes. The aim was to remove 0.9 µs, which was **missed**.

| Part | Share of the nodes | Grows with |
|---|---|---|
| gRPC's reader and `RecvMsg` | 1.6% | frames and bytes |
| Decoding and submitting | 2.7% | puts |
| Admission and the open batch | 3.7% | puts |
| Completion | 1.1% | puts |
| The session's sender and gRPC's writer | 3.0% | frames |

A call with its buffer has ten cache lines. The session's core acquired them, and then the worker's core, twice.

## Design

- A frame's small, plain puts with one client, stamp and deadline are a `kv.PutBatch`, which passes the handlers as one call. A handler must opt in, so one that does not know batches cannot check only the first key.
- `SubmitCalls` copies each worker's puts into one buffer. Up to 16 consecutive puts to one range are admitted together, by the functions that admit a call.
- A proposed put is 16 bytes in its range's queue. The buffer is freed at delivery, so a put that waits for a majority keeps no frame. That had ruled out [an array of calls per frame](client-path.md#not-built).
- A put that cannot enter the log at once gets a call, so latches, holds and refusals have one implementation. Only a worker's refusals for CPU or memory are answered in bulk.
- A worker's acknowledgements for one frame go through `RevokeAnswers` as one call, take the session's mutex once, and read the clock once. So the metrics time every put.
- The key is gone at apply. If a split has moved it, the redirect names the range that follows, which can cost one more attempt.

At first only a frame's compact puts were batched. The simulator's frames mostly have one put, so it needed 187 and 82 seeds for two planted bugs.
A frame's first put is now batched too, which makes every seed and test run this path. They are found within 1 and 4 seeds.

## Gain

The dense job at 1,000,000 puts/s on a quiet machine and tmpfs, in ns per put by `perf`, with one window of 13 s for each row. The builds differ only as named.

| Build | gRPC's reader | Decoding and submitting | Admission and proposal | Completion | Sender and gRPC's writer | Flush, unchanged | Total |
|---|---|---|---|---|---|---|---|
| Calls | 142 | 318 | 518 | 157 | 252 | 1,239 | 9,060 |
| Batches | 145 | 174 | 499 | 99 | 240 | 1,362 | 9,220 |
| Batches, and larger response frames | 139 | 171 | 463 | 100 | 220 | 1,284 | 9,020 |

So batches save **about 0.25 µs** in their own columns, which is less than the total varies between runs. Near saturation the whole path had cost 1.4 µs, not 1.7.
Of what remains, 0.4 µs is gRPC and its system calls, and 0.5 µs the leader's first visit to a replica, in a flat profile.

One node with 4,000 ranges and its generator on three cores of a busy machine, without a compiler profile, in ns per put by `perf`.
The two runs at 100,000 ran at the same time. The builds at 280,000 also differ by staged entries.

| Puts/s | Build | Decoding and submitting | Admission and batch | Completion | WAL, unchanged |
|---|---|---|---|---|---|
| 100,000 | Calls | 468 | 448 | 204 | 833 |
| 100,000 | Batches | 360 | 374 | 152 | 819 |
| 280,000 | Calls | 330 | 404 | 152 | 557 |
| 280,000 | Batches, two runs | 228, 209 | 318, 279 | 88, 84 | 554, 535 |

All columns include the calls of the reads, which are 3% of the requests.
`BenchmarkInterfaces` and `BenchmarkIngest`, three times with and without batches at once, differed by less than their noise, which was up to a factor of three.

## No gain

The first is the last row of the quiet runs. The others were one or two runs at 280,000 puts/s.

| Change | Result |
|---|---|
| With 512 writes outstanding, responses wait for a quarter of them or 2 ms, reads too | 5,384 socket writes a second against 5,515, and about 10 ns |
| Encoding a put without a `rangestate.Write` on the stack | The instruction that copied it had 15 ns per put. The wait moved to the next store. |
| Prefetching the worker's buffer ahead of the copy | About 10 ns |
| Prefetching the free ends of the queues of calls and proposals | None |
| gRPC's `experimental.BufferPool`, so that its 16 KiB buffers are not cleared | Clearing was 19 ns. Without it, the read took the cache misses. |

## Not built

- **A stream without gRPC.** By the profile it would save about 0.2 µs: three copies of each frame, and two goroutines. It needs a second protocol with its own authentication, limits and draining.
- **Workers that read the frame itself.** It would save about 45 ns, but one queued put would keep a whole frame.

## The load generator

Its profile is flat at 4.2 µs per put, and its busiest single goroutine, a connection's sender, takes 0.36 µs. It makes 100 bytes of garbage per put, mostly the responses of reads.
With a live heap of 0.7 GB, that was a collection every 7 s at a million puts a second, and its sends were up to 31 ms late during them.

- `bench layout` and `bench meters` now reserve and map the heap in advance, as scheduled runs did. The job and the checker are unchanged.
- A `Writer` that was never idle kept all the writes of its largest backlog, which every collection then marked. It now discards one for every four new writes.

With both, the generator offered 1,000,000 puts/s on 3.9 to 4.6 cores, with a lag of 2.0 to 2.4 ms at p99 and at most 17 ms. They were not measured apart.
It offered 1,250,000 on 6.6 of its 16 cores, which the nodes did not sustain. 1,350,000 was not run.
