# Cost at ten times the size

## Problem

In `bc0087f`, several operations cost as much as their range's history was large. Each has its own fix: [table format](table-format.md), [lazy scans](lazy-scans.md),
[range deletion](range-deletion.md) and [the request window](request-window.md). Those were measured on a busy machine with throwaway drivers, and the cold case never reproduced the fault,
because a load at 128 MiB writes only small tables. This is one measurement of all cases.

```sh
go test -tags growth ./test/growth -v -timeout 0 -program "$PWD/bin/tierkv"
```

One node, one range, no block cache, and `s3sim` without latency unless stated. Both builds ran each case once, on the same otherwise idle AMD EPYC virtual machine of 4 cores.
"After" is `70724e3` with the index changes of [cold-get-cpu.md](cold-get-cpu.md). The scans of history, the deletions and the slow bucket also had its rejected raw system calls, and the others the second fix below. Every answer was right.
Bytes are those of the node's files and sockets.

| Case | Size | `bc0087f` | At ten times | After | At ten times |
|---|---|---|---|---|---|
| Cold get with 128 MiB: rate; CPU; read | 2.4 million keys | 14,281/s; 0.10 ms; 33 kB | 1,335/s; 2.04 ms; 3,844 kB | 15,567/s; 0.09 ms; 33 kB | 11,891/s; 0.13 ms; 41 kB |
| Put-if-absent, the same | 2.4 million keys | 19,776/s; 0.06 ms; 0.6 kB | 667/s; 4.65 ms; 7,269 kB | 15,321/s; 0.08 ms; 0.5 kB | 13,929/s; 0.13 ms; 20 kB |
| Hot get, keys of 4 KiB, the same | 10,000 keys | 1,717/s; 1.79 ms; 1,507 kB | 17/s; 219 ms; 187 MB | 30,055/s; 0.04 ms; 8.2 kB | 25,820/s; 0.06 ms; 8.4 kB |
| Hot get, values of 4 KiB, the same | 10,000 keys | 33,330/s; 0.03 ms; 4.1 kB | 26,504/s; 0.04 ms; 4.3 kB | 23,410/s; 0.04 ms; 3.8 kB | 25,969/s; 0.04 ms; 4.1 kB |
| Latest ten readings: CPU; GETs | 30 days of history | 0.95 ms; 3.7 | 3.96 ms; 8.2 | 0.07 ms; 0 | 0.14 ms; 0 |
| A meter's month: CPU; GETs | 30 days of history | 16 ms; 17.0 | 16 ms; 35.0 | 15 ms; 5.0 | 13 ms; 1.7 |
| Range deletion: rate; CPU; written | 28,000 meters | 71/s; 18 ms; 317 kB | 32/s; 38 ms; 343 kB | 5,361/s; 0.23 ms; 2.6 kB | 4,171/s; 0.37 ms; 15 kB |
| Deletions finished within 100 s | | 7,439 | 3,337 | All | All |
| Compactions beside them: committed; refused | | 0; 21 | 0; 12 | 1; 0 | 16; 0 |
| Then `range compact` | | 3.7 s | 13.6 s | 0.6 s | 11.5 s |
| Limit 1 behind tombstones: first; after 15 s; after `range compact`, ms | 300,000, no live keys | 101; 87; 82 | 1,011; 1,003; 1,020 | 123; 0.7; 0.8 | **1,209**; 0.9; 0.8 |
| The same, before twice as many live keys | 300,000 | 85; 87; 92 | 969; 1,111; 1,172 | 66; 9.5; 0.7 | **784**; 19; 0.8 |
| Cold gets at a bucket p99 of 0.5 s; of 2 s | 64 readers | 813/s; 93/s | 6,519/s; 685/s | 853/s; 562/s | 6,805/s; 3,504/s |

## What still grows

- **The first scan behind tombstones is linear.** It is what starts their upload and compaction.
- Gets, put-if-absent and the latest ten read one index page of each run. The runs rose from 4 to 13 and from 5 to 10, and have a limit.
- A deletion's bytes include the rewrites that fit into the run, and approach their bound of 32 KiB.
- `range compact` rewrites the whole range, so ten times is expected. It took 19 times as long, possibly because it waited for an automatic compaction; that was not examined.
- Put-if-absent and hot gets of large values were slower than `bc0087f` at the small size. Two runs of the latter differed by 15%.

## Tombstones in a mostly live range

This run found the case. Compaction dropped tombstones only once they were a third of all entries, so with a third of the keys deleted every scan stayed at 81 and 920 ms.
Deciding from the manifest fails for a queue, whose uploads hold tombstones at the head and values at the tail in one table. So a page without a live entry records its span,
and the compactor rewrites all runs there. The last partial page, of under 65,536 tombstones, stays: that is the 9.5 and 19 ms.

The first fix passed its simulated test and changed nothing on real processes. A scan during the upload asked for the upload of the next generation, which stayed empty, and the compaction waited for it.

## Found on the way

After a load at 4 GiB, the node restarted with 128 MiB and restored 72 MB of deduplication records. In one of two such runs its gets then cost 1.3 ms of CPU, presumably in the collector.
Nothing bounds those records by a lowered limit. The test now writes a checkpoint after they have expired.
