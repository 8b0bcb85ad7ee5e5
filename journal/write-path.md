# The write path after the Raft core

The target is 667,000 puts/s on 12 cores at p99 within 20 ms, or 18 µs per put. It is **not met**; [docs/performance.md](../docs/performance.md) has the current figures.

Most runs here shared a 32-CPU EPYC virtual machine with other heavy work, on a host that was itself oversubscribed. The same binary at the same offered rate gave
anything from 130,000 to 530,000 puts/s. Only the rows marked "alternating" support a ratio; the others are single runs, kept for what they pointed at.

## Roofline

| Measure, on the busy machine | 4 KiB pages | Huge pages |
|---|---|---|
| Dependent load, 512 MiB working set | 440 to 577 ns | 211 to 311 ns |
| Independent loads, each | 18 to 37 ns | 9 to 12 ns |
| First touch, per 4 KiB | 2.2 to 2.6 µs | 11 to 13 µs, taken 2 MiB at a time |
| Copy | 8 to 14 GB/s | 15 to 20 GB/s |

A system call takes 0.2 µs. A 64 KiB overwrite with `fdatasync` takes 0.23 ms at the median, and 0.28 ms with `O_DIRECT`, so that was not pursued.
The disk wrote 720 MB/s. Uncompressed, three WALs and their flushes need about 610 MB/s at the target.

A put causes six events (call, sync and two acknowledgements on the leader; an append on each follower), and each followed about ten pointers into one of 12,000
replicas. At 300 ns each that alone is 18 µs, which is what the profile showed in the workers.

## Changes

| Change | Evidence |
|---|---|
| Prefetch 64 replicas one pointer level at a time; deduplication records in stamp order | Worker time per put on one node fell from about 5.8 µs to 4.2 µs, together with the next three rows. Not separated; the one alternating comparison was void, because the client collapsed in it. Prefetching is itself 15% of a node's CPU. |
| S2 on WAL groups | 100 bytes per put on disk instead of about 205, for 0.2 µs per put and node. |
| Write tables back in 256 KiB pieces; yield while building them; one flush at a time | By reasoning about the 10 ms scheduler slice and the disk queue. Not measured alone. |
| Huge pages for the heap | At 280,000 puts/s offered: sustained with p99 29 ms, against 169,000 without; one run each. They cost stalls of 8 to 10 ms while the heap grows. |
| The client searches its operations for timeouts only when one can have expired, and submitters do not take the connection's mutex | Alternating, 450,000 puts/s offered: 27,059, 48,475 and 65,746 puts/s before; 389,112, 390,937 and 316,482 after. |
| Leader load is balanced only after `split_delay` | A load that started evenly caused 2,030 transfers in 20 s; afterwards none. |

## Wrong guesses

- **"The collapse under overload is the disk or the servers."** The servers used 2 of 12 cores. The client's monitor searched 100,000 queued operations every 50 ms under the
  connection's mutex. Three rounds of server tuning were measured through that bottleneck before the client was profiled.
- **Four clients in the generator instead of one.** Alternating, but the host's noise decided every pair. In the quiet runs one client sustained 533,000 puts/s at p99 185 ms,
  and four reached p99 104 ms at 433,000. Dropped.
- **A hash set for deduplication** ([deduplication.md](deduplication.md)) cost a miss per write and replica. Appending in stamp order reads nothing in the usual case.

## Where the CPU is now

One node at 250,000 puts/s, 31 µs per put on all three, before uploads start:

| Part | Share |
|---|---|
| Workers (of which prefetching, with that of scans: 16%) | 41% |
| Peer transport, nearly all system calls | 14% |
| WAL: compression, write and sync | 11% |
| Flush | 6% |
| Go scheduler | 6% |
| Scans over all replicas | 4% |
| The rest: client streams, reads, garbage collection | 18% |

At 150,000 puts/s a put costs 48 µs, since batches are smaller. The servers use only 8 to 9 of 12 cores at saturation, and each node's two workers are 60% to 80% busy.

## Not tried

- Followers that apply in groups of entries, and so touch only their log per append.
- Skipping the second acknowledgement's and the sync's visit to the replica when they commit nothing.
- Ticks and periodic scans that visit only replicas with something to do. They also keep an idle node at 13.5% of a core, against a target of 5%.
- Three workers on four cores; pacing the WAL and the frames at moderate load; one allocation for a replica's slot, core and state.
