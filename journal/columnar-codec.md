# The columnar block codec

## Problem
With zstd, a real reading takes 9 to 23 bytes, and far more in small runs, which used S2. The benchmark's random values hide that.

## Design
[formats.md](../internal/storage/README.md#columnar-block) has the format. The gain of each choice was not measured by itself.

- A timestamp is one number, so that a key's time predicts the value's. A cumulative prediction removes a register that sums a measurement.
- A prefix code of bit lengths covers uniform values, heavy tails and 64-bit outliers with one decoder.
- A literal belongs to the column after it, so optional fields add templates but no columns.
- The comparison with zstd is exact, and stops once the zstd blocks so far are larger. It still took 16% of an upload of real JSON readings, so up to seven blocks that shrink as much as the last winner skip it.
  In alternating runs on a busy Xeon, that took an upload from 2,768 to 2,564 ns per row for UCI JSON, from 1,661 to 1,589 for London JSON and from 2,270 to 1,976 for UCI protobuf, at equal bytes. The core's speed changed too much in two other pairs.
- Failed trials back off, to one in 256, separately for each size class of text and of binary values.

## Results
`go test ./internal/storage/table -run xxx -bench Codecs -batch-files 'DIRECTORY/*'`, one run on a busy AMD EPYC machine, where times varied up to twofold.
The data is that of [capacity.md](../docs/capacity.md#the-bucket). The codec was not changed after this first run.

| Bytes per row | UCI, zstd | Columnar | London, zstd | Columnar | UCI, ns per row: write, scan | Get, µs |
|---|---|---|---|---|---|---|
| JSON | 19.57 | 4.09 | 9.56 | 1.68 | 1,011, 213 | 27 |
| CBOR | 23.27 | 3.97 | 11.56 | 1.66 | 1,162, 176 | 40 |
| Protobuf | 17.60 | 3.78 | 11.04 | 1.58 | 684, 111 | 57 |
| Packed integers | 14.23 | 3.82 | 9.35 | 1.75 | 912, 129 | 76 |
| CSV | 16.69 | 3.97 | 7.51 | 1.18 | 1,159, 210 | 34 |
| XML | 20.68 | 4.38 | 9.42 | 1.27 | 1,112, 220 | 20 |
| MessagePack | 23.06 | 3.96 | 10.84 | 1.16 | 804, 126 | 28 |
| Avro with doubles | 24.08 | 4.25 | 11.16 | 1.61 | 1,029, 120 | 37 |
| Packed floats | 24.82 | 3.92 | 13.07 | 1.12 | 809, 130 | 42 |
| JSON, optional fields | 23.88 | 6.93 | 13.15 | 2.15 | 2,481, 234 | 67 |
| JSON, 0 to 3 s of jitter | 21.98 | 4.54 | 10.64 | 1.57 | 1,380, 316 | 31 |
| JSON, a state per 15 readings | 22.77 | 5.87 | 11.86 | 2.52 | 1,695, 262 | 52 |
| JSON, floats with rounding errors | 22.87 | 11.64 | 9.40 | 2.71 | 1,932, 381 | 39 |
| JSON with a random UUID | 42.11 | 42.11 | 29.85 | 29.85 | 992, 249 | 27 |
| Hexadecimal text | 14.62 | 14.62 | 7.84 | 7.42 | 397, 87 | 31 |

With zstd, UCI JSON takes 466 and 144 ns per row, and a get 25 µs. The main job's values fail the trial, and their tables keep their size.
The failed trials take 2.5% of the time to write them (profile of `BenchmarkTable/cold/write`). Short rows make gets slowest, since a block holds up to 4,096.
