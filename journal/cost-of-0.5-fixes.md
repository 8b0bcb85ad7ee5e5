# What the fixes of release 0.5 cost

Each file in [bugs/](bugs/) has its own cost. This is their sum on the main job.

## The main job

`bench layout dense --rate 667000 --duration 30s --age 40000000`, with `gc_interval=1m`, `gc_grace=10s` and `recovery_points=1`, on a quiet 32-core AMD EPYC machine.
The nodes' files and the bucket were on tmpfs, so this compares CPU time, and says nothing about disks. The builds alternated. Each cell has the third window of three runs, which begins after 40 million puts.

| Commit | µs of CPU per put | Put p99, ms | Hot get p99, ms |
|---|---|---|---|
| `8c686dcd` (0.4) | 13.6, 12.9, 12.4 | 9.3, 7.2, 6.2 | 9.9, 7.6, 6.6 |
| `32971d5b` | 13.4, 12.9, 13.0 | 7.3, 7.9, 8.1 | 7.9, 8.3, 8.7 |

Every run held the rate, with no error and no wrong answer. The ranges overlap, so no cost is shown.
These runs are too short for much eviction, so they miss the largest expected cost: a replica now reads each table from the bucket before it evicts its hot copies. Later commits, among them the warming of followers, were not timed.
