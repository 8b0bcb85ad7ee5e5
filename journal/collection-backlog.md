# Hiding a garbage collection

## Problem

At 950,000 puts/s on tmpfs, put p99 was 32 to 157 ms while 13% to 19% of the nodes' cores were idle. A node that collects has no idle time; [another entry](extra-processors.md) has the second cause.

A [temporary build](paced-rounds.md#method) sorted the intervals of 20 ms by what the nodes did. One run at 900,000 puts/s; maxima are averaged over the intervals.

| Intervals | Count | Their share of all puts that took over 20 ms | Node cores in use | Longest wait for a worker, round, hold of its mutex by another task, wait for a sender, in ms |
|---|---|---|---|---|
| A node marks its heap | 91 | 0.59% | 10.5 | 22.1, 24.9, 1.1, 8.3 |
| The 400 ms after that | 133 | 0.22% | 9.8 | 6.6, 6.6, 0.8, 4.8 |
| The load generator collects | 48 | 0.06% | 8.9 | 4.0, 4.0, 0.9, 2.7 |
| Other slow ones | 71 | 0.21% | 9.2 | 9.4, 9.9, 1.1, 6.1 |
| The rest | 4,623 | 0.09% | 9.4 | 3.8, 3.7, 0.8, 2.8 |

A node made 42 MB/s of garbage, so it collected every 45 s, and marked for 220 to 320 ms. In a profile at 600,000 puts/s, marking took one of its four cores and write barriers another 0.9; sweeping then took 0.8 for 150 ms.
At 1,000,000 puts/s the load generator's own collections added 1.4%.

## Design

About a third of a node's work for puts is that of a follower, and no caller waits for it while the other follower is prompt. Nodes collect independently.
So once a worker is 2 ms behind during a mark phase, it sets its leaders' frames, appends and heartbeats aside in their order, and serves its own calls and the responses to them. Flushes, uploads and compactions pause 10 ms after each time slice.

- A worker resumes the oldest messages in each round in which it is not behind, and any that are 250 ms old. To Raft that is a delay in the network, so no rule changes.
- It ends 300 ms after the mark phase or after 1 s, and begins at most every 5 s. A node that collects all the time still does all its work.
- Nothing is postponed with fewer than three replicas, or while a peer is suspected, overloaded, backlogged or full. If two nodes do collect together, the third's puts wait up to 250 ms.
- Votes and the heartbeats between nodes are never postponed.

The phase comes from the runtime's `writeBarrier` variable, which it keeps for other modules; a test fails if that changes. A third of the simulator's seeds are always in a mark phase.
It finds postponed messages that share the inbox's memory after 2 seeds.

## Gain

The nodes were forced to collect in turn, one every 2 s, and the variant changed with each collection: 9 to 11 collections each, in one run on a quiet machine, with four processors and with paced rounds.
"Slow" is the share of puts over 20 ms, summed over the 900 ms from the start of a collection and given as a time. A window of 30 s may have 300 ms.

| Variant | 1,000,000 puts/s: slow ms, median and mean | Highest mean latency, ms | 1,130,000: slow ms, and highest mean latency |
|---|---|---|---|
| None | 26, 36 | 14 | 427, 79 |
| Background jobs pause | 35, 42 | 15 | |
| **They pause, and followers postpone** | 4, 26 | 13 | 450, 47 |
| A worker that is behind waits for a poll of the network instead of `Gosched` | 38, 64 | 16 | |
| All three | 2, 19 | 11 | 631, 90 |

The medians differ clearly, the means do not, and ten collections are few. At 1,130,000 puts/s, the forced collections overloaded the cluster in every variant. Pausing the jobs gains nothing by itself, as [before](write-path-runs.md#pausing-background-jobs-during-garbage-collections), and postponing was not measured without it.

## What is left

- **Garbage.** Pooling the chunks that a checkpoint copies of the deduplication records removed a tenth. The next sources are the responses of calls between nodes (8%), and about a hundred of at most 2% each, mostly objects of a flush, upload or eviction of one range.
- **Write barriers.** No line of the source has more than 6% of their time.
- **Postponing at any backlog**, without a collection, was not built: equal nodes near saturation would all postpone, and each would wait for the others.
