# Untuned traffic

`tierkv bench shapes` found one collapse and one slow path. The current table is in docs/performance.md.

## 10,000 connections

| Build | Calls/s | p99 | Largest node | Errors |
|---|---|---|---|---|
| Before, on 8 shared cores | 854 | 10.9 s | 1.7 GiB | 44 unknown outcomes |
| Before, pinned | 28,842 | 2.6 s | 1.6 GiB | 0 |
| After, pinned | 47,759 | 0.37 s | 568 MiB | 0 |

Two causes, fixed together:

- gRPC kept a read buffer of 256 KiB for each connection. It pools them only for a bare `*net.TCPConn`. Peeking at the first byte instead of wrapping the
  connection did not help, because the connection limit wraps it as well, and so does TLS. The buffer is now 32 KiB.
- After 500 ms of silence a client closed its stream and dialed again. When a node was slow for a moment, all clients did, and the handshakes kept it slow.
  A client now moves its operations elsewhere, but keeps the stream for 2 s and tests it with a handshake.

What is left is one system call in each direction for each call, on both sides.

## 1 MiB values

A third of a node's time was `growslice`: seven buffers on the write path were dropped above 1 to 8 MiB, so each batch allocated them again.
`bytepool` shares the large sizes. In one pair of runs on busy CPUs, 26 MiB/s became 89; other runs of the old code reached 70 to 94, so only the profile shows the
gain: `growslice` fell from 33% to 13% of the samples. The rest is the first touch of new heap and page cache, and a WAL sync of 10 to 50 ms.

## Not cliffs

- One caller costs about 3 ms of CPU per put over three nodes. The profile has only system calls and wake-ups, which are slow in this virtual machine.
- One range, one key and ascending keys run at 63% to 104% of the uniform rate in two runs, since a range's concurrent writes share one log entry.

## A regression that did not repeat

One pair of runs had `large-values` and `connections` 10% slower than in 0.3. Alternating runs do not confirm it:

| Shape, calls/s | `52b897d` | 0.4 |
|---|---|---|
| `large-values`, quiet machine | 437, 474, 442 | 501, 428, 488 |
| `connections`, quiet machine | 171,000, 161,000, 157,000 | 166,000, 155,000, 158,000 |
| `large-values`, four busy CPUs | 110, 173, 177, 188, 154, 144 | 106, 204, 239, 205, 183, 145 |
| `connections`, four busy CPUs | 17,853, 10,944, 7,314 | 12,697, 11,805, 13,819 |

The profiles of `large-values` have the same parts in both releases. The largest is the first touch of a growing heap, so a window of seconds measures mostly the host's page faults.
