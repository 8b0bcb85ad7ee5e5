# Batching and speed of the client path

All figures are from an otherwise idle 32-core AMD EPYC virtual machine, three alternating runs each, given as median (range).
On the development machine, at a load average of 60, the same comparisons varied twofold and decided nothing.

## When to send a frame

The first router sent whatever had queued while the previous frame was being written. The guess was that load would make the batches
large by itself. It did not: gRPC's `Send` only queues the message, so the sender never falls behind. `BenchmarkWriter` showed four allocations
per put where the per-put code makes none, and system calls at the top of the profile.

A fixed delay would cost every lone request its full length. The rule chosen instead (`internal/routing/router/pacer.go`) waits until the batch has
an eighth of the stream's outstanding requests, for at most 0.5 ms. Outstanding requests are rate times latency, so the wait is a fixed share
of the latency and is zero for a few callers. The node's responses use the same rule.

| One writer, 6 cores shared with three acknowledging nodes | µs per put | CPU µs per put, both sides | Allocations per put |
|---|---|---|---|
| Send at once | 2.62 (2.17-2.74) | 11.7 (9.8-12.3) | 4 |
| Paced | 1.85 (1.82-1.91) | 6.2 (6.0-6.3) | 1 |

Gets from 64 closed-loop callers on real nodes did not change: 13.0 µs per call (12.3-13.2) against 12.8 (11.6-14.1).

## Other changes, each by itself

| Change | Measure, µs per call | Without | With | Kept |
|---|---|---|---|---|
| 16 key bytes inline in each directory entry | one writer, 12,000 ranges | 2.62 (2.51-2.99) | 2.18 (1.93-2.38) | yes |
| Untouched heap allocation of 1/32 of `--memory-limit` | gRPC get, 128 B, 64 callers | 44.7 (38.4-44.7) | 36.1 (34.5-40.4) | yes |
| The same | RESP get, 1 MiB, 8 callers | 1,171 (1,028-1,219) | 832 (765-893) | yes |
| gRPC codec that saves two copies of a frame (commit f1ec3f1) | Go get, 1 MiB, 8 callers | 988 (976-1,125) | 955 (874-981) | no |
| `grpc.NumStreamWorkers` | gRPC get, 128 B, 64 callers | 40.2 (37.0-40.6) | 36.1 (34.5-40.4) | no |

Large gets through the Go client were no faster than through RESP with its extra hop. The wrong guess was protobuf's copies; removing them gained
no more than the spread between runs. The larger cost was the collector, which runs many times a second while a node's live heap is small.
Large puts spend half of a node's CPU in `pwrite`, for the WAL and flushes, and are the same through every interface.

## Order in the asynchronous writer

The router may reorder any two operations, so two puts of one key could leave the older value. Sending one write per key at a time keeps the order
but limits a key to one write per round trip, and a hot key's queue then grows without bound. The writer sends only the newest waiting write and gives
its result to the ones that it overwrites. That is linearizable, and no write waits for more than two round trips.

## Parsing RESP

redcon's `Server` and `Reader` copy each command and grow their buffer without a limit, and their source shows that a huge argument count
is looped over and a huge bulk length overflows an index. `internal/server/resp` keeps redcon's `ReadNextCommand` and reply encoders, and supplies
its own bounded buffer and a `recover` for bad lengths. Arguments alias that buffer, because a batch finishes before the next read.

## Stalls at SIGTERM

With `redis-benchmark` writing through one node, SIGTERM to another stalled some write for 340 to 840 ms in four of seven runs, while SIGKILL cost 48 ms.
These runs were on the loaded development machine. The first guess, that the handover changed its target between polls, was wrong. A trace of terms and leaders showed two causes:

- The balancer saw the node lose its leaderships and sent some back before heartbeats had announced the shutdown. Each of those transfers blocked its range until it timed out.
  The node now waits two heartbeats before its first transfer. That alone left two runs of twelve above 300 ms.
- The target of a transfer kept its own election timer, whose pre-vote could discard the votes on their way to it. It now postpones that timer.

With both, the worst write of each of 24 runs took 12 to 98 ms.

## RESP pipelines

A connection ran whatever one 16 KiB read returned, and at most 512 commands, so a pipeline of 1,000 puts took several rounds of replication. It now waits up to 5 ms for
the rest of an incomplete command, and only gets count toward the window. Three alternating runs each, on busy cores:

| | Before | After |
|---|---|---|
| 1 connection, puts/s | 21,000 to 28,000 | 34,000 to 51,000 |
| 16 connections, puts/s | 77,000 to 194,000 | 122,000 to 202,000 |
| 8 values of 1 MiB | 275 to 384 ms | 218 to 235 ms |

The two changes were not measured separately. A connection still runs one batch at a time, whereas a `Writer` never waits.

## The Writer's table of keys

A `Writer` orders the writes of one key through a table of the keys in flight. As a Go map it cost 0.9 µs to insert and 1.0 µs to delete, both cache misses and both under the mutex
that the submitter shares with the receiving goroutines. With 130,000 writes pending the job stayed at about 350,000 puts/s, with neither side's CPUs saturated.

Now only submitters touch the table: a finished write is marked, and leaves the table when its memory is reused. With lock-free address lookups and prefetched responses,
the client's share of the generator fell from about 5.5 to 3.6 µs per put, in one run each. Taking the mutex once per frame of responses was not tried; locks are still 14% of the generator's CPU.

## Every operation on each interface

These figures come from 12 of those cores while other jobs kept them busy. Single runs differ from the medians of three by a factor of two or three, so compare only within a row.

```sh
go test ./test -run '^$' -bench Operations -benchtime 8x
```

Milliseconds for one caller, with values of 128 B / 1 MiB. A batch or scan has 1,000 small values or 8 large ones. The command line's times include starting the process and connecting.

| Operation | Go | gRPC | RESP | Command line |
|---|---|---|---|---|
| Get | 0.9 / 5.4 | 1.4 / 10 | 1.1 / 7.0 | 32 / 55 |
| Put | 3.0 / 17 | 3.4 / 21 | 3.5 / 16 | 52 / 68 |
| Compare-and-swap | 2.3 / 17 | 4.6 / 18 | 3.5 / 21 | 46 / 137 |
| Delete | 2.5 / 3.6 | 3.6 / 3.9 | 4.0 / 3.4 | 45 / 52 |
| Batch get | 6.9 / 44 | 11 / 83 | 4.8 / 36 | 49 / 199 |
| Batch write | 17 / 96 | 21 / 103 | 15 / 116 | 88 / 347 |
| Scan | 3.4 / 50 | 4.6 / 134 |  | 56 / 226 |

## The client alone

The client path alone, against nodes that only acknowledge and that share its 8 cores, takes 460,000 puts/s from one `Writer` and 1,010,000 from four
(`go test ./client -run '^$' -bench Writer -benchtime 3000000x -cpu 8`; 128-byte values, 12,000 ranges).
