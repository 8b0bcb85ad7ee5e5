# Table format

## Problem

In the dense layout a node flushes over a thousand tables a second, of about 600 entries and 50 KB each, so fixed costs per table matter.
A cold get should be one ranged read once a table's index and filter are local. The table code must also start no goroutine, because the simulator runs it.

## Options

Go benchmarks on one core of a 32-core AMD EPYC virtual machine that other jobs were loading (load average up to 42), three alternating rounds, lowest to highest.
Read them as ratios. The table has 600 entries with 33-byte keys and 128-byte values, half random, in memory, with 4 KiB blocks and a 12-bit filter.
Ours is `go test -bench Table -cpu 1 ./internal/storage/table`; Pebble v2.1.7 ran in a scratch module with Snappy, without cgo and without its block cache.

| | Write, ns/entry | Allocations per table | Bytes/entry | Open, µs | Get, µs |
|---|---|---|---|---|---|
| `pebble/v2/sstable`, row blocks (v4) | 304-431 | 92 | 85.8 | 9.5-15.4 | 8.2-13.5 |
| `pebble/v2/sstable`, columnar blocks (v7) | 512-770 | 169 | 93.2 | 9.9-16.2 | 7.7-13.8 |
| Own format | 140-193 | 0 | 83.6 | 0.8-1.4 | 1.9-2.9 |

The get column flatters us: without a block cache Pebble decodes its index for every get, while ours stays parsed.

We chose the own format. It writes twice as fast, and its layout does what the cold tier needs: contiguous metadata, block extents that a cache can key on, and prefixes in the filter.
Block checksums are in the index and the index's checksum is in the reference, so a valid block of another table is rejected too. The cost is about 1,000 lines and two decoders to fuzz.

## Compression and block size

| Variant | Write, ns/entry | Bytes/entry |
|---|---|---|
| Hot, none | 74-85 | 147.5 |
| **Hot, S2, 4 KiB** | 140-193 | 83.6 |
| Hot, S2, 16 KiB | 174-198 | 80.8 |
| Cold, S2, 32 KiB | 256-285 | 83.0 |
| Cold, zstd without entropy coding | 575-690 | 74.7 |
| **Cold, zstd fastest** | 552-916 | 74.7 |

The cold rows use a table of 20,000 entries with the prefix filter.

- S2 costs about 100 ns per entry and stores 43% less, which under a fixed disk limit means fewer uploads. Larger hot blocks gain 3% and make each get decompress four times as much.
- zstd stores 10% less than S2, which is 40 TB of the reference deployment, for two to three times the CPU. If upload and cold compaction limit throughput, `table.ColdOptions` is the switch: each block names its codec, so no migration is needed.
- Entropy coding gains nothing on the benchmark's random bytes. It stays on, because turning it off would tune the store to that data.
- Blocks have no restart points. A hot get parses the whole block and still takes under 3 µs.

## Version 2

### Problem

Version 1 loaded a table's index and filter whole, so a read cost as much as the table was large once they outgrew memory. Its filter held five hashes for each report
in a small run: three prefixes and two keys. The dense job filled its 768 MiB metadata cache after 600 million puts, and the reference node needed 46 GB.

### Options for the filter

| Option | Verdict |
|---|---|
| One hash of the last `/` prefix for each dense group | Reasoned only. `users/ID` is one dense group, so every get would cost a GET in every run. A small run still pays two hashes per meter, for the day and the state. |
| Blocks that end at prefix boundaries, with first and last keys | Reasoned only. A meter's `state` follows its readings, and spoils either this block's upper bound or the next one's lower bound. |
| **Intervals within blocks, with exact bounds for a series** | 0.10 bytes per reading in deep runs, 0.35 at 230 readings per meter and run. A group's bounds cost about 40 bytes, too much below 64 keys. |
| **Heads and tails hashed separately** | 1.4 bytes per meter and run at one reading, and 0.7 bytes per reading at 15 readings whose seconds differ between meters. |
| **Ribbon instead of Bloom filters, when cold** | 9 instead of 12 bits per hash, at 0.38% false positives. |

Both compact forms assume that runs hold different periods. The writer checks that against the order of the merge's inputs, and keeps whole keys where they interleave.
An upload of a single hot table has no such evidence, and per-entity counters pass the check although their tails recur in every run. Both cost GETs, never an answer.

### Results

One node with `s3sim`, 32 clients, no block cache and a 128 MiB memory limit. One run each on a machine with a load average of 11 to 44, so compare CPU and bytes.

| Case | `bc0087f` | Version 2 |
|---|---|---|
| Get, 10,000 hot keys of 4 KiB | 179/s, 32 ms of CPU, 25 MB read | 40,179/s, 0.05 ms, 4.2 kB |
| The same, 100,000 | 21/s, 306 ms, 229 MB | 30,404/s, 0.07 ms, 4.2 kB |
| Get, 2.4 million random cold keys | 29,011/s, 0.11 ms, 18 kB | 29,602/s, 0.12 ms, 18 kB |
| The same, 24 million (1.8 GiB) | 11,987/s, 0.27 ms, 126 kB | 7,423/s, 0.24 ms, 29 kB |
| Put-if-absent, 2.4 million | 22,007/s, 0.08 ms, 0.3 kB | 20,006/s, 0.09 ms, 0.4 kB |
| The same, 24 million | 13,146/s, 0.22 ms, 121 kB | 5,167/s, 0.27 ms, 43 kB |

The cold rows show no gain in speed. Loading at that memory limit gives tables of 2 MiB, whose metadata is small in either version, and the last version 2 run had the busiest machine.

| Later change | By itself, in `bench depth` |
|---|---|
| Restarts in boundary lists | The linear search had taken 16% of the leader's CPU. They add up to a tenth to a list. |
| Exact bounds for corrections | A day's scan fell from 3.3 to 1.6 GETs. With the restarts, metadata rose from 0.11 to 0.13 bytes per reading. |

### The size of the cache

The first aged run showed that small metadata is not enough. Replaced tables left the cache only by age, so it still grew to its limit and displaced hot tables.
The warmer now copies the live records out of the sparsest segments and deletes those. At a hundredth of the dense job's meters and ranges, 12 million puts left
6.2 MB in the cache for 4.5 MB of live metadata, with no download.

### What it costs

We expected factoring to be free in a flush, since it hashes less. It is not: building a hot table takes 153 instead of 126 ns per entry (least of 25 alternating runs),
and a whole flush about 13% more CPU. Blocks of 8 KiB and the Snappy encoder won nothing back. Followers therefore leave prefixes out, which takes 142 ns.
A get through ten hot tables takes about 7 instead of 4 µs, for page lookups and for blocks in which only the head matches.

The simulator writes 40% of its files and objects in version 1 in half of its seeds, through `Writer.SetVersion1`.

### Both formats under faults

| Check | Result |
|---|---|
| 1,500 fresh simulator seeds | All passed. In 757, one manifest held both formats at once; `-coverage` counts that. |
| Fault scenarios on real processes, built with `-tags mixedformats` | All passed, on two commits. |
| Three runs of random faults whose history began with 15 s on `bc0087f`, ended by SIGKILL of all nodes | All passed. Compaction soon rewrites so few old tables, which is why the build tag exists. |
