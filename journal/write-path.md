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

## Where the CPU was after these changes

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

## Second pass

All figures here are single 10 s windows of the dense job before uploads start, with 12 other CPUs of the machine saturated by builds and tests.
One binary gave p99 37 ms at 400,000 puts/s and, half an hour later, its successor could not sustain that rate. So the rows show where time went, not ratios.

### Budget per put and node

The target allows 6 µs on each node, and about 4.5 µs if a quarter of the time is to stay free for bursts.

| Part | At 300,000 puts/s, before | At 340,000, after the first row below | Budget |
|---|---|---|---|
| Workers | 3.75 µs, of which 1.55 prefetching | 2.2, of which 0.3 | 1.5 |
| WAL | 0.87 | 0.92 | 0.5 |
| Peer transport | 0.9 | 0.66 | 0.4 |
| Client streams | 0.9 | 0.5 | 0.3 |
| Flush and hot compaction | 0.7 | 0.9 | 0.5 |
| Reads | 0.31 | 0.3 | 0.3 |
| Scheduler, scans, garbage collection | 0.8 and more | 0.8 | 0.3 |
| Uploads, cold compaction, cold reads | not running | not running; uploads alone are 1.2 in steady state | 0.7 |

No single part is most of the gap. A cache miss costs 300 to 900 ns here, and waking a thread about 65 µs; nearly every row is made of those.

### Changes

| Change | Evidence |
|---|---|
| One allocation for a replica's slot, Raft core, members and span; `PREFETCHT0` instead of loads; pooled entry buffers | Prefetching fell from 4.04 s to 1.0 s of a 10 s profile. CPU per put stayed at 28 µs in that run, because a larger heap added page faults; it was 20 µs at 365,000 puts/s without the larger heap. |
| The `Writer`'s own table of keys, and routing without a lock ([client-batching.md](client-batching.md#the-writers-table-of-keys)) | At 400,000 puts/s offered: 341,000 and 366,000 before, 398,000 after. |
| An array in front of the slot map; batches that grow through the pool; reused deduplication chunks | The map was 0.22 µs per put, and batch growth 48 of 207 MB/s of garbage. With pooled memtable chunks, garbage fell to 87 MB/s and p99 at 400,000 puts/s from 737 to 37 ms. Not separated. |
| Request frames stay in gRPC's buffers, and outgoing frames are pooled | Garbage at 333,000 puts/s: 33 MB/s, with the later changes of others. |
| `GOGC` 400, and pages mapped ahead of the heap | A cycle marks for 220 to 680 ms. During it the WAL writer was runnable but not running 45% to 85% of the time. Cycles went from one in 4 s to none in an 8 s trace. Mapping costs 15% of a core while the heap grows. |
| Batches of about a millisecond | Under overload, 25.2 µs per put and 39 MB/s of garbage against 27.7 µs and 85 MB/s. Throughput was the generator's in both. |

### Wrong guesses and failures

- **"The servers are the limit."** Again it was the client: the nodes used 6.9 of 12 cores.
- **More processors than cores**, so that the WAL writer always finds one. `GOMAXPROCS` 5 and 7 on 4 cores did not sustain 400,000 puts/s directly after 4 had. A later pair showed no difference. Dropped.
- **Memtable chunks that double up to 4 KiB**, for fewer objects to mark. A small memtable then took 1.75 times its data. Dropped.
- **The frame codec** passed its unit tests and broke every real cluster for five minutes of history, because `internal/server` installs its own codec. It also voided a six-run comparison of worker counts.

### Not tried

- Three workers on four cores, on a quiet machine. Two are 50% busy each at 333,000 puts/s and 75% at saturation.
- Followers that apply in groups of entries, and so touch only their log per append.
- Skipping the second acknowledgement's and the sync's visit to the replica when they commit nothing.
- One worker round per WAL sync. It would halve the system calls, and add about a millisecond to p50.
- Profile-guided optimization, which would compile every dependency a second time for the tests.

## Result

On a quiet machine and in steady state, three runs in turn with the baseline: 333,000 puts/s at p99 17.5, 13.6 and 13.8 ms, and 400,000 at 24.1, 25.9 and 26.4 ms, for 21.8 µs per put.
Between 250,000 and 400,000 puts/s the servers went from 7.9 to 8.7 cores, so batching absorbs most added load, and latency ends the curve before CPU does.
The worst seconds, at 110 to 160 ms, are probably collection cycles; these runs were not traced. Before this pass, 10 s windows without uploads had reached 150,000, 275,000 and 275,000.

## Third pass

This pass used `perf`, which also sees the kernel, and runtime traces. The development machine lost 13% to 26% of its CPU time to its host for much of the time, and a dependent load took
220 to 390 ns. Its figures are nanoseconds per put on one node, from single profiles at different loads, and only show where time went. Comparisons ran on a machine that did nothing else.

### What the profile showed

At saturation (560,000 puts/s before uploads, about 400,000 with them) a node used 3.2 of its 4 cores. One of its two workers ran 87% of the time and the other 64%.

| Part | ns per put and node | Part | ns |
|---|---|---|---|
| Workers | 2,400 to 2,600 | Client streams | 440 |
| Reads, with GETs | 900 to 1,200 | Cold compaction or upload, while it runs | 300 |
| Flush | 640 to 720 | Peer transport | 220 |
| WAL | 560 to 650 | The runtime's monitor thread | 190 to 450 |

Half of the workers' time was still waiting for memory. Marking took 400 to 530 ms, and 100 MB/s of garbage made that 3% of the time, so it alone decided p99.

### Changes

| Change | By itself |
|---|---|
| Prefetching as a pipeline, two events per level, instead of 32 loads and then 32 events; syncs prefetch the entry that they commit; completions in batches | Workers 2,100 at 420,000 puts/s. No gain under overload (3,000), where replicas leave the cache between the events of one put. |
| Sessions load pooled calls ahead, and submit them in batches | Receiving from clients 280 to 350 before, 150 to 210 after |
| `entersyscallblock` around syncs | Monitor thread 450 at 333,000 puts/s before, 75 at 420,000 after. It stays at 150 to 290 under overload, and at 5% to 8% of a one-core node, whose every wake-up from idle restarts its fast polling. |
| Three workers on four cores | Put p99 at 500,000 puts/s with 2, 3 and 4 workers: 52, 29 and 24 ms. At 600,000: 172, 69 and 76. At 333,000: 11.3, 13.8 and 13.6. One run each. |
| One pool by powers of two for WAL buffers, hedged GETs, scans, memtable indexes, sort results, deduplication chunks and entry arrays; no copies of blocks at a hit ratio below 20% | Garbage 103 MB/s before, about 45 after; cycles 12 s apart before, 30 to 43 s after. A buffer that had been given up grew again from nothing, and the loser of each hedged GET was never recycled. |
| WAL segments are kept for reuse up to the WAL's budget | Kernel time of the WAL writer was 635 while it appended, 191 of it for new pages. Not compared in steady state. |
| S2 on 16 KB parts of a WAL group | 1,700 MB/s against 1,160 in a microbenchmark, for 3% more bytes. MinLZ's fastest level gave 850 to 1,300, and LZ4 490 to 640. |
| S2 and 8 KiB blocks for small cold runs, compactions included | Cold compaction 250 to 320 before, about 80 after, in windows that compacted different amounts |
| Sorts of large memtables prefetch and yield | In the sparse layout, `appendSorted` fell from 1,100 to 190 to 270 ns per put of that node |
| One processor on a one-core node | Sparse put p50 7.3 ms against 9.4 and 10.9; p99 40 against 55 and 40. One run each, with other differences. |
| Reused goroutines, cached table usage, skipped ticks, prefetched filters, varints without a loop | Each was 50 to 130 in a profile. Not measured alone. |

Alternating on the quiet machine, with `disk_limit=3GiB`, 25 s windows and 3, 4 and 2 workers on both sides, before this pass and after its first six rows with a compiler profile:

| Puts/s | Put p99 before, ms | After |
|---|---|---|
| 333,000 | 18.7, 18.0, 21.9 | 13.8, 13.6, 11.3 |
| 500,000 | 111, 57, 84 | 29, 24, 52 |
| 600,000 | 762, 10,813, 510 | 69, 76, 172 |

With all rows, two such runs had p99 21 and 30 ms at 500,000. The first then sustained 667,000 at p99 127 ms and 15.7 µs per put. The second, whose host was busier, reached 455,000,
and refused 268,060 writes at its disk limit: a background task got 2 ms per yield, and a yield took 20 to 40 ms, so uploads fell behind. The slice now grows to 8 ms, and urgent uploads do not yield.
In the sparse layout with 512 MiB disks, the later rows took p99 at 333,000 from 16.8 to 14.3 ms, in one run each.

The final runs, of 7c1749f with default settings, held 500,000 puts/s in steady state at p99 18.3, 17.8 and 18.8 ms, on 9.1 of the 12 cores. Before this pass, d91d79a held 333,000 at 13.6 to 17.5 ms,
and 400,000 at 24 to 26 ms and 21.9 µs per put. CPU per put at 333,000 did not fall (25.5 µs against 25.2), because spare CPU goes into smaller batches. Rates between 500,000 and 667,000 were not run in steady state.

At f599165, one run held 667,000 at p99 146 ms on 10.3 cores, and one sparse run 333,000 at 15.9 ms (42.5 before this pass, on a busy machine). After the run at 667,000 an idle node kept 1,236 MiB, which is not profiled.
An overload run on the busy machine (3 GiB disks; 300,000, 650,000, 1,300,000 and 300,000 offered) acknowledged 300,000, 355,000, 328,000 and 289,000 puts/s. Its p99 was already 162 ms in the first window,
2.8 s in the last, and 114 puts were refused at the disk limit.
The same run on a machine of its own had 190,006 errors, so urgent uploads did not end the refusals. Before this pass, 1,000,000 offered gave 490,000 puts/s, 98% of that run's peak, and no error. The cause is not profiled.

### Wrong guesses and dropped ideas

- **Discards after evictions stall the WAL.** Removing 480 MB at once raised the slowest syncs only from 5 to 9 ms, and pacing the removals to 8.
- **Followers that apply in bulk.** By the profile it would save about 5% of a node, for a second path through the Raft core. Not built.
- **A default batch interval for nodes with many peers.** A sparse node runs 6,000 to 9,000 rounds a second. 1.5 ms saved 8% of its CPU, but would slow closed-loop callers. It stays a flag.
- **Skipping the ticks of every settled leader** changed the timing of two directed tests so that their preconditions no longer held. Only leaders with frequent writes skip.
- **Reusing goroutines in every scheduler** leaked them wherever a scheduler is never stopped. A review found that; only the node's scheduler reuses them.
- **Restarting each experiment from a copy of a warm cluster** saved the warm-up, but a restart reshuffles leaders, so files no longer die whole, and the bucket's files left the page cache.
  In one such run GETs timed out, and their retries (50,000 a second and node) held puts at 100,000 a second, partly because the generator allows only 50,000 reads in flight. That is not fixed.

### Still not tried

Fewer live objects (about a million), or memtables outside the Go heap; a smaller slot than 25 cache lines; one goroutine instead of three for a cold get; responses that return a scan's page to a pool.
