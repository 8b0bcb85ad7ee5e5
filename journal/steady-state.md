# Steady state

## Problem
The dense job did 275,000 puts/s before uploads began. With upload, eviction and compaction running, three 4-CPU machines sustained 120,000 at a p99 of 0.2 to 7 s.
[docs/performance.md](../docs/performance.md) has the current figures.

Unless marked "alternating", a figure here is one run on a 32-CPU EPYC virtual machine that shared its host and its other CPUs with heavy work.
The same code took up to three times as long per entry from one minute to the next. CPU figures come from one node's profile, and changes that landed together are told apart only by their functions in it.
Most runs used `disk_limit=3GiB`, which reaches uploads in half the time, with tables half as large and more reads from the bucket.

## Roofline
At 667,000 puts/s a node has 6 µs for each put, since every node stores every put. What the background needs at least, per put and node:

| Work | Floor | Measured at 550,000 puts/s, quiet host |
|---|---|---|
| Flush: sort, S2, page cache, checkpoint | 0.3 µs | 0.58 to 0.64 µs |
| Upload, of the third that the node leads | 0.1 µs with S2, 0.3 with zstd | 0.18 to 0.30 µs |
| Cold compaction | 0.35 µs for each time that a byte is rewritten | Barely started in that window |
| Reads: 33 per 1,000 puts, of which a third to a half reach the bucket; a GET's system calls take 57 µs | 0.35 µs | 0.68 to 0.72 µs |
| Eviction | 0.02 µs | 0.15 to 0.18 µs |

The workers took another 1.9 µs and the WAL 0.45. The floor of the background alone is a fifth of the budget.

A collection slows a node for 300 to 400 ms, so p99 within 20 ms needs cycles 30 s apart. With 2.1 GB between the live heap and the limit, that allows 70 MB/s of garbage.

## The first profile
One node, 30 s at 340,000 puts/s with default settings, 86 s of CPU and 345 MB/s of garbage:

| Part | CPU |
|---|---|
| Workers and WAL | 30.8 s |
| Reads, of which 30,000 GETs through the AWS SDK are half | about 18 s |
| Flush | 7.7 s |
| Garbage collection and sweeping | 3.6 s |
| Upload, of which 1.0 s reallocated its buffer | 3.5 s |
| Scans over all replicas | 1.9 s |
| Hot compaction | 1.6 s |

The guess had been that compaction was the cost. It was the reads: once eviction starts, most state gets go to the bucket.

## Changes

| Change | Evidence |
|---|---|
| One signed request per object, with only the range changing | The SDK's 7.3 s and 0.9 GB per 30,000 GETs became 2.2 s per 36,000. |
| GETs on the caller's goroutine, without `http.Transport` | Removes its reader and writer goroutines, which took 2.9 s per 36,000 GETs, system calls included. `S3.Get` is then about 100 µs in all, against 140. |
| A full block cache admits a block on its second miss | `Put` fell from 8% of a core to 3%, at a higher GET rate. |
| A get stops at its key and builds no others | `findKey` fell from 5.3% of a core to 4.0%. |
| Flush in the order of uploads, in steps of 8 MiB | No search of all replicas per flush (0.4 s, 0.26 GB). Files die whole: freeing 1.5 GB by punching had taken about 30 s, and disk use now follows eviction within one 5 s sample. |
| Eviction subtracts space that is still being freed | The first eviction had dropped everything that was uploaded, 1.5 GB a node, instead of 0.25. |
| Hot compaction from 16 tables, not 8 | A range is uploaded after about 12 flushes. Rewritten bytes fell from 31% of those flushed to none. Not measured: what the extra tables cost a scan. |
| Memtable chunks are reused | 187 bytes of garbage per put became 34, and 7 after sizing the first chunk by the previous flush. |
| Reused buffers for GETs, checkpoints and objects | They had been 45 MB/s. With the foreground's changes and a higher heap goal, collections went from one in 3 s to one in 15 to 20 s. |
| Yield until the next network poll | `runtime.Gosched` resumes the same goroutine before the runtime polls, and tables under 32 KiB never yielded. Afterwards a trace showed long delays during collections, and not during uploads. Not measured alone. |
| S2 for uploads below 32 MiB | Alternating, 550,000 puts/s: uploads took 3.3, 6.2 and 6.6 s of a node's 20 s before, and 3.3, 2.0 and 2.1 after; the windows held different numbers of uploads. Put p99 at 400,000 was 48, 44 and 36 ms before, and 27, 56 and 20.5 after, where the 56 had the busiest host. It costs a tenth more bytes until compaction. |
| Automatic jobs compute for a third of the time until they are 8 s behind | Alternating, 450,000 puts/s: put p99 30.8, 28.4 and 28.9 ms before, and 24.3, 26.6 and 30.3 after, which is within the noise. Hot get p99 fell from 18.7, 16.0 and 15.9 ms to 10.0, 12.0 and 12.4. |
| Staggered first compactions | By arithmetic: all ranges get their sixth run in one sweep, which would compact six times its uploads, and the next four nothing. It also starts cold compaction after 75 million puts instead of 330 million. |
| The metadata cache is 1/8 of the disk, and serves led ranges first | By arithmetic: a fresh run has 3.75 bytes of filter per put, so 1/24 of 6 GiB was full after 40 million puts, and each further run cost a get one more GET. |
| Fewer holds of a worker's mutex per flush and eviction; one upload encodes at a time; a bounded inbox | Not measured alone. |

Together, the first seven and the yield took the job from falling 4.7 million puts behind at 350,000 puts/s to sustaining 330,000 at p99 76 and 94 ms. Those runs differ in their disk limit.

## Wrong guesses and dropped ideas
- **Overload needs a new admission policy.** A client has at most 16,000 requests in flight per node, which is below every budget, so its queue waits in the client and nothing is refused.
  What did not clear was a node whose reads and collections left it no spare CPU. The one unbounded queue was a slow follower's inbox.
- **Reusing table files, or `O_DIRECT`.** Fresh page-cache pages are slow on this machine, but all table writes were 2% of a node.
- **Memtable chunks in large slabs**, to shorten marking. They are 15% of the live objects, and a `sync.Pool` would fragment the slabs. Not built.
- **The first strict criterion** opened the window after 20 s with enough compaction. One lucky draw of the staggering satisfied that, and the window then failed. It now takes 60 s.

## The criterion
The old one accepted a window with 929 MiB of uploads and 13 MiB of compaction, and another whose puts were 12 s late. [benchmark.md](../docs/benchmark.md#steady-state) has the new one.
It still accepts a young cluster, whose compaction writes a quarter to a half of its uploads. A year-old range writes four times its uploads ([cold-compaction.md](cold-compaction.md)), which no run here reached.

## The long run
| Window | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| [`steady state`](../docs/benchmark.md#steady-state) | false | true | true | true | true | true | true | true |
| **Object PUT/s** | 1.1 | 1.3 | 1.2 | 1.4 | 1.6 | 1.3 | 1.3 | 1.4 |
| **Background requests/s** | 4.7 | 7.7 | 7.3 | 15.3 | 18.4 | 17.3 | 15.6 | 19.0 |
| GET/s for clients' reads | 8,321 | 8,793 | 8,902 | 8,875 | 8,915 | 8,751 | 8,836 | 8,867 |
| Bytes compacted per byte uploaded | 0.47 | 0.55 | 0.55 | 0.77 | 0.92 | 0.66 | 0.75 | 0.79 |
| Most runs in a range | 7 | 8 | 9 | 11 | 13 | 13 | 13 | 15 |
| Put p99, ms | 97 | 80 | 80 | 164 | 158 | 136 | 120 | 457 |

Those are 120 s windows of 21 minutes at 400,000 puts/s on separate machines. GETs for reads stayed flat, and the nodes downloaded the metadata of 6 tables in all.
Put p99 rose from 80 ms to between 120 and 457 ms as compaction grew. The cause was not profiled; the nodes logged 15 warnings, and those that were read were missed heartbeats.

An overload run on a host that was three times slower than usual did not recover: 313,000 puts/s at 800,000 offered, and then 281,000 at 350,000. It preceded the S2 uploads,
and 350,000 was that host's limit before the overload too, at p99 477 ms.

## What got worse
- **G9's peak.** Seeds above 1.5 within five days, of 96: 1 and 0 on two commits before this work, 2 after the staggering, 8 at the end. S2 uploads are not the cause, since 24 seeds gave the same peaks without them,
  and the staggering does not apply to that test's two ranges. Every such peak follows a split, whose halves are probably small enough to have no rewrite budget. Why it became more frequent was not found.
  Since fixed by starting the budget at 64 MiB; see [cold-compaction.md](cold-compaction.md#the-exemption-for-small-ranges).
- **G8's p99** was 2.37 times its earlier level in the worst second of one `bench cold` run at a load average of 40 on 12 CPUs, against a limit of 2. Its request counts held: 1.10 GETs per get, 3.00 per scan, 1.14 times the GET rate.

## Open points
- Marking takes 300 ms because about a million live objects are each a cache miss. Manifests, hot tables, deduplication chunks and memtable chunks each have about a tenth.
- The WAL keeps two spare segments. When one late range has pinned several, the surplus is deleted and later created again, and syncs then take 10 to 30 ms.
- Pressure uploads still come in bursts of about three objects a node, since the backlog is measured once a second.
- A checkpoint encodes the range's deduplication records under the worker's mutex, 17 µs each.
- Filters outgrow the metadata cache after an estimated 500 million puts of the dense job. Partitioned filters would bound the cost of that.

## The sparse layout
Two runs at 333,000 puts/s, both in steady state and at 35 µs per put, which is 11.5 of 12 cores: p99 75 ms with `disk_limit=512MiB` on a busy machine, and 42.5 ms with the layout's own limit on a quieter one. Neither was profiled.
