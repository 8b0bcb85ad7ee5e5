# Packed uploads

## Problem
In the dense layout 12,000 ranges share 6 GiB of disk a node, so each must be uploaded about every 40 s, with under 200 KB.
One object each would be about 300 PUT/s, and compacting them as many GETs again. G6 allows 10 PUT/s and 300 requests/s.

## Design
A leader sweeps its due ranges in key order and fills one object with their tables. Compaction sweeps in the same order, so the inputs of
neighbouring ranges lie close together in the same objects, and it reads across gaps of up to 1 MiB with one GET.

## Measurement
The write path could not yet take 667,000 puts/s, so the test offers the same bytes in fewer puts:
`go test ./internal/tiering -run '^$' -bench Dense -benchtime 1x -timeout 0`. Three real nodes run in simulated time with 12,000 ranges and an object
latency of p50 30 ms and p99 150 ms. One put stands for a hundred; puts, objects and the disk limit are all a quarter of their real size.
Processing takes no simulated time, so this shows request rates and not whether the cores keep up. It needs about 25 GB of memory.

One run each, at commit ea2af6c, in periods of 30 s. The packed run was stopped after 7.5 simulated minutes, which included the first compaction of the ranges.
Byte rates are scaled back to real size.

| | PUT/s | All requests/s | Uploaded |
|---|---|---|---|
| Packed, mean from 30 s on | 1.9 | 16 | 56 MB/s |
| Packed, worst period | 5.5 | 73 | |
| One object a range (`-disable-packing`), second and third period | 23, 77 | 45, 155 | 21, 22 MB/s |

Packed, no put was refused. The unpacked run does not show the 300 PUT/s that it would need: with two jobs a node it is bound by request latency,
uploads less than half of the input, and was stopped at 90 s with its backlog growing.

## Open points
- Uploads come in waves: disk pressure starts a sweep over nearly all ranges, and some periods have no upload at all. Steady uploads would be better for latency.
- Later compactions, of larger runs, were not reached. They add bytes, and PUTs in proportion.
