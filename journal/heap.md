# Garbage, live heap and the read path

## Problem

A cycle of Go's collector slows a dense node for 250 to 450 ms. At 400,000 puts/s a node made 43 to 60 MB/s of garbage, which started a cycle every 25 to 55 s and so decided put p99.
The runtime runs a cycle every two minutes anyway, without idle workers. With a 4 GiB limit the heap goal is 3.5 GB, and the live heap was 1.4 GB when young and 1.95 GB after 800 million puts.
That leaves a budget of 17 and 13 MB/s.

## Method

All figures come from a shared 32-CPU machine at a load average of 15 to 45. Byte counts are reliable there, and times only as ratios. **The full job was not run for this entry.**
The reduced job is `tierkv bench layout dense --unpinned --rate 100000 --tiered-meters 600 --set disk_limit=1GiB --warmup 65s --duration 52s --idle 110s`.
Its small disk makes each range flush, upload and evict about as often as at 600,000 puts/s, but it has a sixth of the reads and far fewer GETs.

| Reduced job, one run each | Garbage of the three nodes, MB/s | Idle: busiest node, largest node |
|---|---|---|
| Before (`1d2ffbc`) | 34.4, 27.2, 27.0 | 4.3% of a core, 437 MiB |
| Object buffers still dropped after 15 s (`935a21e`) | 13.0, 13.8, 14.5 | 4.0%, 414 MiB |
| `f0e6050` | 8.1, 9.2, 9.3 | 4.4%, 412 MiB |
| A few commits later | 9.6, 8.4, 8.8 | |
| With one buffer for a compaction's inputs (`8bf2448`) | 9.1, 8.2, 8.7 | |

## Garbage, change by change

The last column is the source's share of one 2,000 MB cycle of the full job before the change.

| Change | MB |
|---|---|
| Pools for the lists of the coordinator, planner, monitor, reporter, dispatchers and warmer | 455 |
| A scan's page, a get's value and a method's response return to a pool once they are in a frame | 345 |
| A cold GET reuses its fetch, futures, signals and timers. The waiting reader sends the hedge. | 155 |
| Encoded deduplication records are pooled, and short chunk lists move instead of sliding | 150 |
| A plain 206 response skips `net/http`'s parser | 92 |
| A flush reuses its jobs, sorted runs and chunk lists | 85 |
| Reused read tasks | 43 |
| Hot lists grow at the front in steps of eight | 43, of which about a quarter remains |
| Frame headers, small gRPC messages, sampled calls, dead keys in checkpoint compaction | 45 |

An object buffer was dropped after 15 s without a job. That cost nothing in the full job and 3 MB/s in the reduced one.
No remaining source exceeds 0.35 MB/s in the reduced job. Most are the versions, memtables, cursors and states that a flush, eviction or upload creates for each range.

## Reads

| Measure | Before | After |
|---|---|---|
| A get that misses 25 hot tables (`BenchmarkGetMiss`), alternating, µs | 18.6, 16.1, 15.6 | 8.4, 8.6, 9.8 |
| `Version.GetAdmitted` in 47 s of the reduced job | 2.07 s | 1.04 and 1.18 s |
| A hedged GET of 6 kB at 3,000 a second from a mock server: bytes allocated | 2,262, 2,267, 2,261 | 70, 47, 44 |
| The same, alternating: CPU time of the whole process, µs | 184, 194, 223 | 173, 195, 192 |

A hot table remembers the position of its root in the page cache. A get therefore needs no map lookup, and prefetches all roots before it parses the first.

The GET's CPU time hardly fell. Reading and writing the socket take 37% of it, and waking and parking threads 29%. It has two tasks instead of three.
The second lets a GET outlive a reader that times out; handing over to it and back takes about a tenth of the time.

## Live heap and idle memory

- A `sync.Pool` has a private slot for each processor, so a buffer with one user existed up to four times. `bytepool.Shared` is one list, for 256 KiB and more. Not measured alone.
- The block caches' B-trees took 42 MB on the aged node, with entries of 56 bytes in half-empty nodes. A sorted slice per object has entries of 24 bytes.
- Pools are emptied by cycles, so rarer cycles keep more in them. The reduced job's live heap **rose** from 596 MB to 697 and 710 MB, of which 103 and 129 MB were bodies of compaction's GETs.
  That pool kept the peak demand for each size, 205 MB on the aged node. One buffer for a whole job took 95 MB and left the live heap at 631 MB. It cannot exceed 144 MiB.
- An idle node now empties its page caches, which held 410 MB on the aged node, and keeps 64 MiB of garbage instead of 192. The reduced job hardly fills those caches.
  With the old limit, one run had 454 MB resident after 105 s and 586 MiB after 130 s, with profiles taken in between.

### Memtable chunks outside the Go heap

A program that holds 144,000 chunks of 4 KiB in 12,000 lists spends 86 to 91 ms of CPU on a cycle, and 3 to 4 ms if the chunks are in an `mmap` region.
The node's cycle took 320 ms to mark and 180 ms to sweep, so that would save about a sixth. It would not make cycles rarer, since the memory counts against the same limit.
A snapshot that is never released would leak, where today it only keeps chunks from being reused. Not built.

### Memtable chunks in slabs

Chunks of 4 KiB were a third of a node's objects. They now lie in slabs of 63, inside the Go heap, so a chunk that is never recycled leaks nothing.
Each slab has a bit for each free chunk. A `sync.Pool` of single chunks would drop some at each cycle, and their slabs would stay alive.

Three nodes on one core each had 12,000 ranges at 120,000 puts/s, and one of them ran the new build. Cells are ms of CPU time per cycle, over six forced cycles of one run.

| Node | Marking | Write barriers | Sweeping |
|---|---|---|---|
| Before, two nodes | 156, 161 | 41, 40 | 22, 26 |
| Slabs | 120 | 18 | 11 |

The pool's mutex made no difference there. Deduplication chunks are a ninth to a sixth as many, and are often dropped without being recycled, so they have no slabs.

## Wrong guesses

- **An allocation profile of 30 s shows those 30 s.** The runtime publishes it at the end of a cycle, so it shows whole earlier cycles. The first profile of the reduced job showed its preload.
  Use two profiles with `?gc=1`, or `go_memstats_alloc_bytes_total`.
- **The evictor's 3% is its scan.** The scan is a fifth of that. The rest encodes hot lists and flushes the replicas whose upload no checkpoint records.
  Caching each replica's evictable bytes and searching a file's tables without loading them took the evictor from 2.7 s to 2.3 s in 47 s. The dispatchers stayed at 0.8 s.

## Idle memory after a full load

Three VMs of four cores, after the [overload runs](overload.md), with 3.5 GiB resident. The live heap was only about 270 MiB; the rest was fragmentation and pages that the runtime did not know to be mapped.
Each row is one run. The runs left different numbers of tables, so the differences are not the changes' alone.

| Code | Resident MiB |
|---|---|
| `1889e89` | 712 to 734 |
| Populated gaps below 64 KiB and the ballast are returned | 558 to 588, after three minutes |
| Entry pools are dropped, recent keys are packed, and 24 MiB of garbage stay instead of 64 | 399 to 614; 1,090 during a collection cycle |
| Background jobs no longer populate the heap (`4952cdc`) | 403 to 423 |

A count of spans by size class found what heap profiles hide: 12 MiB of pooled entries kept 47 MiB resident, and 3 MiB of recent keys kept 23. The runtime's own metadata stays at about 70 MiB.
