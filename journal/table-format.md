# Table format

## Problem

In the dense layout a node flushes over a thousand tables a second, of about 600 entries and 50 KB each, so fixed costs per table matter.
A cold get should be one ranged read once a table's index and filter are local. The table code must also start no goroutine, because the simulator runs it.

## Options

Go benchmarks on one core of a 32-core AMD EPYC virtual machine that other jobs were loading (load average up to 42), three alternating rounds, lowest to highest.
Read them as ratios. The table has 600 entries with 33-byte keys and 128-byte values, half random, in memory, with 4 KiB blocks and a 12-bit filter.
Ours is `go test -bench Table -cpu 1 ./internal/table`; Pebble v2.1.7 ran in a scratch module with Snappy, without cgo and without its block cache.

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
