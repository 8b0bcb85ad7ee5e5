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
