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

## Faults at high load

Three nodes of one CPU each, with 9,000 ranges on tmpfs, on the same kind of machine. Five scenarios ran at once on separate CPUs, and the builds alternated. Rates are fractions of each build's own measured peak. No answer was wrong.

| Scenario | `8c686dcd` (0.4) | `3879a442` |
|---|---|---|
| Seconds until a restarted node with a filled disk leads (M5) | 31.5, 31.6, 30.7 | 1.4, 1.5, 2.0 |
| Share of puts acknowledged under frequent splits (M6) | 100%, 91%, 66% | 99%, 100%, 94% |
| Seconds of 70 with a p99 above 1 s after a zone's return, at 60% (M2) | 0, 0, 0 | 3, 20, 3 |
| The same at 72% | 0, 6, 0 | 6, 54, 58 |
| Largest share of the disk limit in evicted tables, at 72% (M1) | 12%, 9%, 10% | 16%, 21%, 15% |

**A zone's return has become worse.** To find out why, five variants of `a396ed9b` ran at once at 72%, twice. They left the machine less idle than the runs above, so compare them only with each other.

| Left out | Seconds above 1 s |
|---|---|
| The balancer's larger steps (M7) | 15, 19 |
| The parallel freeing of tables (M1) | 25, 60 |
| Both | 56, 4 |
| The read of each table before its eviction (L67) | 1, 0 |
| All three | 61, 24 |

The first guess, that the larger steps caused it, is not supported. The only variant that passed twice kept both changes and omitted the read, so that read is the likeliest cause. Two runs with this spread do not prove it.
The replicas [now share one read](eviction-checks.md), which did not end the slow return.
