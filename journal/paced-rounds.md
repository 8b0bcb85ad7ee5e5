# Paced rounds

**They were built, and removed again.** `b38aa4a0` has them.

## Problem

Each event started a worker's round, and each round woke the WAL's writer and a sender for each peer. At 600,000 puts/s on tmpfs, the senders, readers, WAL writer, scheduler and clock took about 3 of a put's 13.5 µs.
The plan was one loop per core with its own socket and disk calls, for 1.2 µs or more near saturation.

## Method

Separate runs differed by more than any change. A temporary build therefore chose its variant anew every 2 s, the same on all nodes, and recorded its counters every 20 ms.
The job was `bench layout dense --tiered-meters 2400` on tmpfs, for 100 s at each rate, on a quiet machine with 32 AMD EPYC cores. Intervals near a garbage collection are left out.
"Foreground" is the CPU time without the time slices of flushes, uploads and compactions, which vary between intervals. The two variants that differ only in their timer show the noise: about 0.3 µs.

| 900,000 puts/s | Foreground, µs per put | Mean latency, ms | Puts over 10 ms and 20 ms, % | Batches, syncs, peer writes per ms and node |
|---|---|---|---|---|
| Each event starts a round | 8.68 | 3.6 | 2.0, 0.08 | 14.7, 3.4, 7.6 |
| Rounds of 0.5 ms with joined output | 8.62 | 6.0 | 8.5, 0.22 | 5.2, 1.5, 3.1 |
| 1 ms, workers staggered, each with its own output | 8.73 | 6.6 | 10.6, 0.99 | 3.0, 2.2, 5.1 |
| 1 ms, workers together, each with its own output | 8.33 | 7.4 | 15.6, 0.51 | 3.0, 1.8, 3.7 |
| **1 ms with joined output** | 8.17 | 8.2 | 20.8, 0.29 | 3.0, 1.0, 2.0 |
| The same with the runtime's timer | 7.91 | 7.2 | 10.9, 0.10 | 3.0, 1.0, 2.0 |
| 2 ms with joined output | 7.72 | 10.6 | 60.7, 0.29 | 1.9, 0.7, 1.4 |

At 1,000,000 puts/s, staggered rounds of 1 ms took 7.80 µs, joined ones 7.35, and joined ones of 1.5 ms 7.36.

Three nodes of one core each, with 3,000 ranges at 180,000 puts/s, gained more, in one run of 36 s on a busy machine:

| Variant | All CPU time, µs per put | Mean latency, ms |
|---|---|---|
| Each event starts a round | 13.2 | 4.2 |
| 0.5 ms | 11.2 | 4.5 |
| 1 ms | 11.6 | 6.5 |
| 1 ms with the runtime's timer | 11.9 | 8.5 |
| 2 ms | 10.4 | 10.5 |

## As built

Rounds of 1 ms saved 0.5 to 0.8 µs for 4 ms of latency, so they began only above 78% of the node's CPU time, and only with 32,000 log updates per second and worker, which a lone caller never reaches.
The workers started together at multiples of the period, and the last one to finish started one WAL write and sent one frame to each peer. The pause used a `timerfd`, because an idle runtime rounds its timers up to a millisecond.

## Why they were removed

The CPU time that they saved was time that the node had to spare. At 1,130,000 puts/s, [in two runs](extra-processors.md#variants), a put took 8.96 and 8.82 µs with them and 8.86 and 8.89 without.
They raised the mean latency from about 5 ms to 9, and more puts took over 20 ms, as at 900,000 puts/s.

Nodes of one core may still gain, to judge by the second table. The sparse layout was not measured.

## Wrong guesses

- **The per-round costs are 3 µs.** They are at 600,000 puts/s, where nobody needs them. At 900,000, busy senders and a busy WAL already join their work, and removing three quarters of all rounds, syncs and writes saves 0.7 µs.
- **Larger batches make the workers cheaper.** Staggered rounds have a fifth of the batches, and saved nothing. The gain is in system calls and wake-ups.
- **Shorter rounds give a part of the gain at a moderate load.** The first version began with 0.5 ms at half of the CPU time, which on four cores only added 2.4 ms.
- **Pacing shortens the tail.** It does not; [garbage collections](collection-backlog.md) and [a lack of processors](extra-processors.md) cause that.

## Not built, or not kept

- **Socket and disk calls in the worker's loop.** Each worker would write by itself, as in the staggered row, which had the calls of unpaced rounds without their gain. The hand-overs that it removes are part of the 0.3 µs that the scheduler takes at 950,000 puts/s.
- **Fewer copies.** All copies between socket, inbox, outbox and log are 1.3% of a node. One is gone: a buffered frame is delivered from the read buffer.
- **Checksums of WAL sectors in a second pass**, without the copy of an empty sector: 18 µs for 100 kB instead of 12.
