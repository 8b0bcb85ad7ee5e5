# CPU between client and leader

All runs had one node with 4,000 ranges on two cores and the load generator on two others, at 250,000 puts/s for 10 s, on a busy virtual machine.

## Profile

One run, in µs per put:

| Node | | Load generator | |
|---|---|---|---|
| gRPC's reader | 0.17 | Generating and submitting | 1.8 |
| Decoding and submitting | 0.40 | Receiving, with `OnResult` | 1.1 |
| Proposing | 0.25 | Encoding and sending | 0.5 |
| Completing | 0.11 | Scheduler | 0.7 |
| Encoding responses | 0.22 | Other | 0.9 |
| gRPC's writer | 0.16 | | |

One goroutine receives all results of a node. At 1.8 million puts/s on three nodes it has 1.67 µs for each, and more cores are likely to make its shared cache lines slower.

## Changes

Old and new alternated three times. The two changes are in different processes, and each was read from its own profile.

| Change | Measure | Before | After |
|---|---|---|---|
| Generators record the statistics | Receiver, µs per put | 0.92, 1.01, 0.86 | 0.58, 0.61, 0.47 |
| The same | Whole generator, cores | 1.07, 1.15, 1.08 | 1.05, 1.12, 1.01 |
| The node's frame buffers are not cleared | Frame codec, ns per put | 36, 44, 36 | 13, 40, 22 |

The ledger is still updated in `OnResult`: a later update would let a stale read pass just after an acknowledgement.
The first profile charged 85 ns to clearing, which was too high a guess of the gain. The last row has at most ten samples per run, and the node's total did not change measurably.

## Acknowledgements in batches

One profile each at 300,000 puts/s, in ns per put.

| Change | Measure | Before | After |
|---|---|---|---|
| The worker encodes a small write's response under one lock for its batch, and calls are pooled 63 at a time | Completing and encoding | 368 | 205 |
| The same | Decoding and submitting | 317 | 331 |
| A tag counts only its slot's abandoned attempts | Bytes of requests; of responses | 188; 45 | 185; 43 |
| `Directory.Find` searches an index without a lock | The search | 290 | 274 |

The search is bound by cache misses, which the index does not avoid. Its purpose is that 16 submitters no longer write one cache line.

## Bytes

Three nodes at 150,000 puts/s with `--compress-loopback`, in bytes per put:

| Change | Requests | Responses |
|---|---|---|
| None | 100 | 48 |
| Short tags, and S2 on responses | 97 | 27 |
| A put omits the client, stamp and sequence that the previous one implies | 92 | 25 |

The last shrinks a plain request from 185 bytes to 165, but S2 had found most of that. 64 of the remaining bytes are random.

## A client with a backlog

With one replica on 12 quiet cores and 1.8 million puts/s offered, only 1.36 million were acknowledged, while the nodes used 6.8 cores. The client got slower once it was behind:

- Its monitor searched each connection's whole queue under the mutex, every 2 s for deadlines and every 250 ms after a refusal. Each element is a cache miss, so that held the mutex for 13% of the time with 400,000 of them. The search now runs only if a queued deadline has passed, and at most at 16,384 elements per tick.
- One goroutine per node ran every `OnResult`. A frame of 64 or more final answers now goes to one of up to four other goroutines.

Three one-core nodes and a generator on two cores of a busy machine, with 420,000 puts/s offered, in two alternating pairs:

| | Before | After |
|---|---|---|
| Acknowledged puts/s | 238,000, 335,000 | 360,000, 351,000 |
| The receiving goroutine, ns per acknowledged put | 830, 840 | 310, 370 |

On the quiet machine, one run with one replica then held 1.6 million puts/s at a p99 of 8.3 ms, and 1.8 million at 35 ms.

A backlog also made frames of 2,200 requests, whose calls left the node's cache between decoding and submission. With at most 384, `submitValidCalls` fell from 2.1% and 2.0% of the nodes' profile to 0.9% and 1.0%. The rate did not change measurably.

## Not built

Pooled buffers for large values would save up to 5% of `large-values`, but round memory up beyond the budget of calls.
Calls in one array per frame were not built: a call that waits for a range without a majority would keep the whole array, beyond the node's budget.
