# What the correctness fixes cost the main job

Each entry of [bugs/](bugs) gives its own cost. This compares `f6a8410` with `15edbbe`, alternately on an idle machine of 32 cores:

```sh
bin/tierkv bench layout dense --rate 200000 --duration 30s --warmup 10s --meters 4000000 --ranges 1200 --tiered-meters 2400 --seed 1 --data-dir bin
```

| Commit | CPU per put, three runs | Put p99 |
|---|---|---|
| `f6a8410` | 37.8, 36.3 and 36.4 µs | 4.4, 3.5 and 3.4 ms |
| `15edbbe` | 36.2, 36.5 and 36.4 µs | 3.3, 3.4 and 3.4 ms |

The difference is within the noise. These runs end before steady state and upload little, so they do not measure the confirmation of uploads or an aged cluster.

## At the main job's full rate

`f6a8410` against `c6d7459`, in the same way:

```sh
bin/tierkv bench layout dense --rate 667000 --warmup 70s --duration 60s --set gc_interval=1m --set gc_grace=10s --data-dir bin
```

| Commit | CPU per put, three runs | Put p50 | Put p99 |
|---|---|---|---|
| `f6a8410` | 14.8, 14.4 and 14.2 µs | 4.0, 5.6 and 2.7 ms | 14.5, 536.6 and 10.8 ms |
| `c6d7459` | 14.5, 14.5 and 14.2 µs | 3.0, 3.1 and 3.1 ms | 9.6, 11.7 and 25.6 ms |

Every run held 667,000 puts/s without an error or a wrong answer. The host was contended during the first two runs of `f6a8410`. These runs also end before steady state.

`f6a8410` against `505b4c5`, with the same command:

| Commit | CPU per put, three runs | Put p50 | Put p99 |
|---|---|---|---|
| `f6a8410` | 14.6, 14.3 and 14.1 µs | 3.2, 2.7 and 2.5 ms | 14.1, 10.8 and 11.1 ms |
| `505b4c5` | 14.1, 14.1 and 14.1 µs | 3.4, 2.8 and 3.8 ms | 18.7, 10.2 and 692.2 ms |

Again every run held the rate without an error or a wrong answer. The cause of the 692 ms is unknown: the host's CPUs were not contended, and each side has had one such run in six.

## Release 0.3 against the fixes for 0.4

`52b897d` against `b0ce65f`, alternately on a dedicated virtual machine with 32 AMD EPYC cores. The table has the first window; [overload.md](overload.md#cpu-overload-of-the-main-job) has the others.

```sh
bin/tierkv bench layout dense --rate 667000 --warmup 15s --duration 25s --then-rates 2000000,2000000 --set gc_interval=1m --set gc_grace=10s --data-dir bin
```

| Commit | CPU per put, three runs | Put p50 | Put p99 | Merge delay p99 | The machine's wait for host CPUs, whole run |
|---|---|---|---|---|---|
| `52b897d` | 14.25, 14.36 and 14.04 µs | 3.4, 7.0 and 2.7 ms | 17.2, 68.1 and 10.1 ms | 117, 208 and 46 ms | 293, 49 and 0.7 s |
| `b0ce65f` | 13.89, 14.10 and 14.07 µs | 26.4, 2.7 and 2.8 ms | 864.3, 10.5 and 9.2 ms | 1,843, 49 and 40 ms | 190, 0.9 and 0.9 s |

CPU per put is unchanged, and so is p99 in the three runs on a quiet host. No run had an error, a wrong answer or an overload refusal.
The run with 864 ms had two suspicions and acknowledged 664,573 puts/s. Contention on the host is the likely cause, but its time within the run is unknown. These runs end before steady state.
