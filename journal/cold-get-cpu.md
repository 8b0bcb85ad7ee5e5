# The CPU time of a cold get

## Problem

G14 allows 0.2 ms, and `bench depth` measured 0.47 ms on a busy machine. The runs below use `--size 22GB` on an otherwise idle AMD EPYC virtual machine of 8 cores,
and count all three nodes. `1889e89` took 0.34 ms there.

| Part of that profile | µs per get |
|---|---|
| Index: 21 pages looked up, 3 or 4 of them read from disk | 72 |
| The GET | 52 |
| The leader's Go scheduler | 52 |
| The followers, which only confirm read rounds | 35 |
| Decompression and search of the block | 19 |
| The leader's peer links, client stream and the rest | 73 |
| In no profile | 41 |

## Most of it is wakeups

| `1889e89`, one run each | Gets/s | ms per get | p99, ms |
|---|---|---|---|
| 8 cores | 1,000 | 1.12 | 118 |
| 8 cores | 8,000 | 0.35 | 116 |
| `GOMAXPROCS=4` | 8,000 | 0.32 | 117 |
| `GOMAXPROCS=2` | 8,000 | 0.26 | 116 |
| `GOMAXPROCS=1`, saturated | 8,000 | 0.15 | 1,344 |

The work itself is below the target. The rest is the waking of idle cores, for each response of the bucket, each frame and each read round, and it shrinks as a node gets busy.
`--node-cores 1` therefore measures the reference node, which has one core.

## Attempts

| Change | 8 cores, 8,000 gets/s | 1 core, 6,500 | 1 core, 5,000 | Kept |
|---|---|---|---|---|
| None | 0.340, 0.346, 0.339 | 0.178, 0.184, 0.180 | 0.234, 0.224 | |
| Raw system calls on sockets, which do not wake the runtime's monitor thread | 0.356 | | | No |
| Index: prefetch the boundaries, compare restarts without decoding them, and let a full cache take one missed page in eight | 0.324, 0.328, 0.314 | 0.180, 0.177, 0.180 | 0.226, 0.228 | Yes |
| Both | 0.329, 0.324 | | 0.225, 0.227 | No |
| Index, and frames that wait 4 ms instead of 0.5 ms | 0.279, 0.262 | | 0.169 | No |

The rows with three runs alternated. The guess that the monitor thread was the time in no profile was wrong. The three index changes were not measured apart.

Longer waits also let one core serve 8,000 gets a second, at 0.133 ms each and a p99 of 128 ms, but they add 4 ms to the median, and would to hot gets on the same stream.
Limiting them to streams of only cold gets needs a flag in responses, which the client of `bc0087f` rejects. On 8 cores they still miss the target.

Not built: confirming a read round with one follower only, which makes each pause of that follower a delay of hot gets; and confirming it during the GET.
