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

## The main job on real machines
At commit e2486d7 the full dense job ran on three 4-CPU AMD EPYC virtual machines, with a fourth for `s3sim` and the generator.
The runs predate [steady-state.md](steady-state.md). Hosts were shared, processor speeds differ, and traffic went through tunnels.

| Puts/s offered | Packing | Outcome | PUT/s | Background requests/s |
|---|---|---|---|---|
| 120,000 | on | Sustained; the window opened after 107 million puts | 0.2 | 8.0 |
| 120,000 | on | Second job on one cluster, 720 s; up to 7 s behind near the end | 0.4 | 31.9 |
| 150,000 | on | Second job on one cluster, 720 s; fell behind after 500 s of load and did not recover | 0.5 | 50.4 |
| 160,000 | on | Fell behind after 530 s; 155,260 puts/s in the window, 20 s late | 0.3 | 3.1 |
| 190,000, 220,000 | on | Fell behind after 300 s and at once; stopped | | |
| 120,000 | off | Fell behind after 300 s; the backlog grew | 16.7 | 33.5 |

Packed, a PUT carried about 22 MiB. Unpacked, the cluster made about 24 PUT/s of 250 KB each for eight minutes before its window, and uploaded 6 MiB/s of the 8 that the job needs.
One of its nodes was short of CPU, so that is no measure of the best unpacked rate.

Wrong guesses:
- Two minutes show whether a rate is sustained. 160,000 and 190,000 puts/s held until uploads and eviction began, and state gets then went to the bucket.
- Compaction sweeps neighbouring ranges together. Under the skewed load, 1,733 range compactions in 720 s were spread over the whole window, and background requests were 70 per PUT,
  against 8 in the simulation. Nearly all are GETs, for compaction and for warming.

## Open points
- GETs for clients' reads rose from 930 to 5,070 a second during the 720 s window at 120,000 puts/s, with 4,000 reads a second and up to 14 runs a range. G6 does not count them, but they are nearly all of the requests.
- Uploads come in waves: disk pressure starts a sweep over nearly all ranges, and some periods have no upload at all. Steady uploads would be better for latency.
- Later compactions, of larger runs, were not reached. They add bytes, and PUTs in proportion.
