# Packed blocks, and merges in memory

## Problem

In a quarter of the main job, on three one-core nodes, the storage path of 0.5 took 4.95 µs per put: flushes 1.45, uploads and cold compactions 0.84, and reads 1.77.
A third of a flush builds row blocks and compresses them. For real readings, S2's search alone is 44%. Hot tables are also 240 of the 560 bytes that a put writes to the disks.

## The prototype

Its blocks grouped rows by the lengths of key and value. They stored the shared bytes once, under two bitmaps, and the others as one array. Three AVX-512 VBMI2 kernels compared, gathered and expanded rows; other processors wrote no such block and read them byte by byte.
A second path through the writer took pointers to the sorted records of a memtable. A second merge unpacked small tables whole, for uploads and for both kinds of compaction, and cold tables had packed blocks too.

| Part of the prototype | Gain in each run, µs per put | Cost |
|---|---|---|
| Packed flushes from record pointers | 0.30, 0.20, 0.30; 9% fewer table bytes | A format, and assembly |
| Uploads and cold compactions merged in memory, and packed | 0.14, 0.21, 0.16 | Half an object of memory for each job, outside the budget |
| Hot compactions merged in memory | 0.26, 0.11, 0.17 for each pass over all data, which the job hardly makes | The same |

The open question was whether any of that helps values other than the benchmark's.

## Method

The values are encodings of the UCI and London readings of [capacity.md](../docs/capacity.md#the-bucket), in memtables of 600 records, with three layouts:
**history** has one reading of each of 600 meters, **state** adds each reading again as its meter's state, and **series** has consecutive readings of one meter.
Times are the least CPU time of seven alternating passes on a busy Xeon, in ns per record, and include the sort, the index and the filter. The core's speed varied by up to half between rows, so compare only within a row.

## What the prototype gained

| Values | 0.5: ns, bytes | Record pointers, without packing | Prototype |
|---|---|---|---|
| Benchmark | 204, 78.8 | 210 | 134, 72.9 |
| History, UCI CBOR | 390, 61.7 | 393 | 126, 54.2 |
| History, London JSON | 270, 36.7 | 265 | 129, 34.2 |
| History, UCI JSON | 434, 64.1 | 436 | **533**, 64.1 |
| History, UCI protobuf | 208, 34.7 | 207 | 217, 34.7 |
| State, all eight encodings | 160 to 313 | The same | 178 for 187 in one; **1% to 15% slower** in seven |

- **A wrong conclusion came first.** Only the state layout had been measured, where S2 finds the repeated value and wins each trial, and the format was nearly dropped. It gained in 13 of the 16 other cases.
- **The record pointers and the merge in memory gain nothing by themselves.** Without packing, an upload of the benchmark's values took 623 ns for 635, and real readings were within the noise. Three quarters of their upload is the columnar codec, which gives under 40% of the bytes of packed blocks.
- Failed attempts cost up to 23%, since rows with too many shapes were collected again for each block.

## The design

[The format](../internal/storage/README.md#packed-block) differs from the prototype's in these ways:

- Keys and values have classes of their own, 16 each, so their lengths do not multiply. That packs protobuf.
- A code stands for the previous row's value, which packs the state layout.
- A list of segments replaces the bitmaps, and each segment has its own array. Encoder and decoder are then strided copies of 16 bytes, in portable Go with two unchecked loops.
- Rows are copied in `Writer.Add`, so there is one path through the writer and one merge, and no memory beyond a block.
- **Only hot tables have packed blocks.** In the bucket they would serve only incompressible values of a fixed layout, such as the benchmark's, and would have to be read for ever.
- A trial against S2 decides for 64 blocks of similar values, also after a loss, and accepts 3% more bytes. Tests and simulations decode each packed block and compare it with its input.

| Values | 0.5: flush ns, bytes, scan ns | Packed |
|---|---|---|
| Benchmark | 192, 78.8, 65 | 176, 74.3, 53 |
| History, UCI CBOR | 389, 61.7, 147 | 185, 53.3, 57 |
| History, UCI protobuf | 208, 34.7, 61 | 164, 29.2, 55 |
| History, UCI fixed | 201, 29.1, 56 | 160, 26.8, 27 |
| History, London JSON | 260, 36.7, 88 | 191, 32.6, 47 |
| History, London CBOR | 226, 32.1, 72 | 158, 24.1, 29 |
| State, UCI CBOR | 277, 39.8, 102 | 173, 31.4, 48 |
| State, London JSON | 221, 25.2, 70 | 185, 21.5, 41 |
| State, London CBOR | 196, 22.6, 59 | 163, 16.2, 28 |
| History, UCI JSON | 426, 64.1, 168 | 434, 64.0, 167 |
| State, UCI JSON | 305, 42.1, 116 | 322, 42.4, 117 |

Each row is from the quieter of two runs, of which the first accepted 6% more bytes; the sizes are from the second. Of 24 cases, 21 have 2% to 28% fewer bytes. Series gain the least CPU, since many of their trials are ties.
**JSON with many numbers of varying length gains nothing**: values of one length have their fields at different offsets. The lost trials are about 1.5% of its flush in a profile, and 2% to 5% in the timings.
A get within a packed block was mostly a quarter faster, and up to 8% slower for the many classes of UCI protobuf.

In the scaled job, at 120,000 puts/s with both builds in one cluster and their positions rotated:

| Three runs | Without packed blocks | With them |
|---|---|---|
| Flushes and checkpoints, µs per put | 2.36, 2.32, 2.22 | 2.12, 2.23, 2.06 |
| Table bytes per put | 242, 243, 244 | 225, 222, 225 |

## What failed, and what is left

- The first portable encoder kept each row's varying bytes together, with a table of moves, and compared words in a loop that spilled its accumulators. It gained nothing on the benchmark's values: 195 ns for 196.
- The prototype is still 40 ns per record faster on those values, which is about 0.1 µs per put, and its packed uploads save about as much. That needs AVX-512, the second path and a cold format. Its code was not kept.
- Omitting the prefixes from the filter of a follower's compacted table was dropped unmeasured: after a change of leader, scans would read each such table until its upload.
- Not built: a template whose fields end at a delimiter, which should serve UCI JSON. Its estimate is 190 ns and 56 bytes, for a second encoder.
