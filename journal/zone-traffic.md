# Traffic between zones

At 667,000 puts/s and $0.02/GB, each byte per put that crosses a zone costs $34.60 a month, so 328 bytes cost thirty times as much as the twelve cores.
The benchmark did not show that, and it left out the CPU time of link compression, which loopback skips.

`--compress-loopback` turns that compression on, and the line `bytes per put` counts at the nodes' sockets.
The switch is one per process, not a field of `client.Config`: only a measurement needs it.

## Zone-local ingest

A request and its response crossed a zone two times in three. Each process therefore gets keys whose leaders are in its own zone, which needs something that keeps them there.

| Option | Verdict |
|---|---|
| A zone by a hash of the range's first key | No state, but every split would give half the keys another zone. Not built. |
| Spans and their zones in the system state | A few hundred spans ignore where leaders are: a node with 60 replicas would lead 20 ± 4. One for each range is megabytes on every node. Not built. |
| Leaders follow their callers' zones | Needs a zone in each handshake and counters on the path of a put. Not built. |
| A zone in each range's state | Chosen. A plan takes the zones of the current leaders, so it moves few, and splits inherit it. |

`tools/fleet rehearse` with `--compress-loopback`, one run each. The generators count their frames by the zone of the node.

| Bytes per put | 3 nodes, 3,000 ranges, 200,000 puts/s | 6 nodes, 600 ranges, 60,000 puts/s |
|---|---|---|
| Replication | 193 | 248 |
| Other calls between nodes | 11 | 1 |
| Requests and responses | 116 | 119 |
| Of those, between zones | 10 | 13 |
| **Between zones** | **214** | **262** |
| With clients spread evenly (computed) | 281 | 328 |

G21's 200 is missed. Replication alone nearly reaches it, and shrinks as frames fill. The 10 bytes are mostly scans of tiered days, which the job sends from any zone. The other calls were 11 to 14 bytes in the first 25 s of a run and 1 later, which suggests the warming of caches after the preload.
In the second run a zone was killed for 15 s. From 20 s after its restart the requests were as local as before.
