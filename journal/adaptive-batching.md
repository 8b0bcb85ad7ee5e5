# Batching that follows the load

The machines are those of [figures-of-0.3.md](figures-of-0.3.md#four-core-machines). "Machine" is the busy time of the median node's four cores, with the network tunnel and the disk's loop device.

## Why a light load cost 110 µs a put

At 10,000 puts/s a node made 0.84 socket writes to peers, 0.34 reads from and writes to clients, and 0.04 to 0.1 syncs per put. It sent 14,000 packets a second, more than the 11,000 at 90,000 puts/s.
Each of three workers sent a frame for every event, and a sender was rarely behind enough to join two. System calls were 34% of the profile, the Go scheduler 16% and the workers 23%.
The process used 1.0 cores and the machine 2.2.

## Where to wait

Fixed intervals, switched during one run on 6 nodes, 10 s each. "Responses" lets those of writes wait for an eighth of the unanswered ones, as requests already did.

| Limit | At 10,000 puts/s a node: p50 in ms, process, machine | At 90,000 |
|---|---|---|
| None | 7.7, 1.09, 2.37 | 18.4, 1.56, 2.72 |
| Peer writes 2 ms | 7.2, 0.97, 1.89 | 15.4, 1.59, 2.59 |
| Those, syncs 4 ms, responses | 9.6, 0.90, 1.56 | 15.3, 1.47, 2.26 |
| Peer writes 4 ms, syncs 4 ms, responses | 11.1, 0.75, 1.11 | 17.2, 1.41, 2.14 |
| The same with syncs 8 ms, and frames of a quarter | 15.8, 0.65, 0.97 | 22.4, 1.38, 2.12 |
| Worker batches 4 ms, which was `--batch-interval` | 17.9, 0.68, 1.29 | 22.7, 1.40, 2.33 |
| Worker batches, and the fourth row | 22.1, 0.69, 0.94 | 26.9, 1.34, 1.84 |

A write passes a worker four times, and waits at each. Limits on the outputs save more of the machine for a third of that delay, and leave the worker's loop alone.

## How long

| Source of the interval | Verdict |
|---|---|
| A share of the commit latency | Not built. The wait lengthens that latency, followers do not know it, and it would act in the dense layout. |
| TCP's smoothed round trip | Not built. With delayed acknowledgements it contains the wait itself. |
| CPU use | Not built. The process does not see the tunnel's share. |
| The heartbeats' round trip to the nearest peer | Chosen. Heartbeats pass the wait, and no write is faster, so a token bucket never delays a lone caller. It was 2 to 3 ms at a light load and 3 to 10 ms at a heavy one. |

Two writes to a peer per round trip came first. On 24 nodes at 105,000 puts/s each, in two alternating pairs of 10 s, one write gave 6,400 and 6,600 packets/s against 9,300 and 8,900, and 2.45 and 2.51 cores against 2.63 and 2.61.

## Gain and cost

Three alternating pairs each, of 2.4 to 10 s.

| | Without | With |
|---|---|---|
| 6 nodes at 10,000 puts/s each: packets/s | 13,400, 13,200, 14,300 | 5,200, 6,000, 6,800 |
| Process; machine | 0.97, 0.92, 0.94; 2.27, 2.16, 2.29 | 1.02 during an upload, 0.90, 0.89; 1.94, 1.90, 1.83 |
| Put p50 in ms | 9.8, 9.5, 8.9 | 10.9, 9.9, 10.0 |
| 24 nodes at 60,000 from 32 clients, two writes per round trip: peer writes per 1,000 puts | 156, 156, 156 | 46, 49, 48 |
| Put p99 in ms | 74, 70, 71 | 65, 65, 61 |
| One caller on 6 nodes: p50 in ms | 6.05, 6.89, 6.98 | 6.04, 6.77, 7.06 |
| 16 callers in a closed loop: puts/s | 2,267, 2,560, 2,517 | 2,364, 2,510, 2,553 |
| 256 callers | 34,400, 33,500, 35,300 | 32,200, 32,400, 28,300 |

So a closed loop of 256 callers loses 3% to 20%, and a light load still costs the process 90 µs a put. The guess that it would cost half was wrong: that needs waits of several round trips, as the first table shows.

A dense job of 3,000 ranges on one 8-core machine stays below the 2 ms at which the limits start, to judge by its counts of syncs and writes. Put p99 before and after, two runs each:
20.5 and 28.5 ms against 22.8 and 18.8 at 200,000 puts/s, and 37 and 33 against 30 and 44 at 300,000.
