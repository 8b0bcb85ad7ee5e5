# The time of `go test ./...`

## First attempt: scheduling

The suite took about 8 minutes on two cores, and the goal was 4. **The goal is not shown to be met.** All figures come from a machine
whose 12 shared CPUs had a load average of 25 to 90, while the suite was growing.

| Run on two pinned CPUs | Result |
|---|---|
| Before, load 25 | 365 s, of which `test/` 277 s; 537 s of CPU |
| After the scheduling change, on unshared CPUs and a real disk | The other packages 112 s. `test/` had not finished at 175 s, and kept both CPUs busy. |
| After all changes, load 57 to 88 | Stopped at 480 s with 12 process-level cases left |

The first guess was that waits dominate. They do in the short tests, but with four clusters at once the suite is bound by CPU: about 410 s in `test/` and 210 s elsewhere.

| Change | Gain by itself |
|---|---|
| Three clusters and one disk-filling cluster at once, instead of two in all | Removes the last 44 s, in which the disk limit test ran alone |
| `TestRetiredFilesCountAgainstDiskLimit` only with `-full`, and in CI | 42 s of CPU |
| Directory samples every 20 ms, and every 2 ms with `-full` and in CI | The sampler was 18% of a profile of that test and one other |
| A lighter load while `TestStalledDiskGivesUpLeadership` waits 30 simulated seconds | 6 s of CPU, from 13 to 20 s of wall time before |
| No transparent huge pages (rejected) | Zeroing them was 9% of the profile, but four tests took 24 s of CPU without them and 21 s with |

What is left: the disk limit test (78 s of CPU before the sampler change), the fault test (33 s), the simulator's seeds (29 s) and the five-replica test (27 s).

The final suite passed on two CPUs of that machine in 10 min 13 s with an empty build cache, of which `test/` took 267 s. Temporary files were in memory, and the other CPUs were partly busy.

## Second attempt: long tests only in `make test`

The suite then grew to over 15 minutes. These runs used two virtual machines with two AMD EPYC cores each, of which the second was slower.

| `go test ./...` | First | Second |
|---|---|---|
| Before, empty build cache; one port collision added a two-minute wait to one test | 15:23 | Stopped |
| After, empty build cache | 8:32 | 10:06 |
| After, empty build cache, `-pgo=off` | 6:03 | 7:26 |
| After, following `go run ./cmd/tierkv demo`, which took 1:34 and 1:57 with an empty cache | 7:26 | 8:28 |
| After, full build cache, `-count=1` | 2:38 | 3:30 |

**The goal of 5 minutes is met only with a full build cache.** Compiling and vetting take about 6 minutes, of which 2.5 are a second
compilation of every dependency with `cmd/tierkv/default.pgo`. The file stays there, since `go install` would otherwise not use it.
With a full cache, `test/` takes 76 to 84 s, `internal/server/node` 18 to 32 s and `internal/replication/multiraft` 10 to 16 s.

| Change | Gain by itself |
|---|---|
| 45 of about 1,030 tests need `LONG_TESTS=1` or `-run`, and five run a quarter of their seeds without it | Nearly all of the above. On a busy machine the disk limit test took 118 s of CPU, and the regression seeds 60 s. |
| The tested binary has no DWARF, and the race detector's build no PGO | Not measured |
| `GOGC=400` in simulations (rejected) | `internal/server/node` took 32 s of CPU instead of 34, and the same wall time |

`-full` could not select these tests, because it also enlarges them, and CI must keep the default sizes too.
On eight cores, `make test` takes 6 minutes, `make test-large` 4 and `make test-race` 9 to 10. The first and last also passed concurrently there, in 12.

## Third attempt: the README's flags, and 105 more long tests

The suite grew again. These are single runs on two pinned CPUs of a 32-core AMD EPYC machine with a load average of 60 to 770, each after the demo with an empty build cache.
The load inflates CPU time too, by an unknown factor. Other work shared the two CPUs in the first two rows.

| Run | Wall time | CPU time |
|---|---|---|
| Before | 19:45 | 1,694 s |
| Before, full build cache, `-count=1` | 10:57 | 819 s |
| With `SkipUnlessLong` in 105 more tests | 12:47 | 1,373 s |
| Also `-pgo=off` in both commands, and `-vet=off` | 8:30 | 890 s |

In the third row, `-debug-actiongraph` attributes 818 s to the toolchain: 332 s to compile the project and its tests, 148 s for dependencies, 137 s for both again with the profile,
114 s to vet and 84 s to link. The wrong guess was that the demo had already cached the build with the profile: `go test` compiled it again. Why was not investigated.

The slowest packages were `test/` (265 s, then 88 s), `recovery` (130 s, then 78 s), `resp` (90 s, nearly all waits, then 43 s) and `ownership` (86 s, then 55 s).
`TestStoredClustersOpen` alone took 231 s in one run; its fixed ports were shared with other test runs. What remains in `recovery` and `ownership` is about 280 tests of under 2 s each.

## Failures of the harness

| Failure | Cause and fix |
|---|---|
| Four tests: `address already in use` | The machines' ephemeral ports began at 16384, among the port blocks. The blocks now end at 15999. |
| The fault test, once, with two threads and a load average above 35 on eight cores: no write for two minutes while one node's bucket connections were reset | All links stalled, not only the faulty one. The proxy read `/proc/net/tcp` for each new connection, which was 39% of the test's CPU even in a good run. Connections now share scans. Four forced runs of the old code on a quiet machine passed, but it was [reproduced under load](#the-stall-under-reset-bucket-connections). |
| The fault test passed once after two extra minutes on one core | **Not explained.** The linearizability search is the suspect, but no key took over 0.3 s in 32 further runs. |

## The stall under reset bucket connections

A model-run review repeated the fault test with `GOMAXPROCS=2`, pinned to two of 32 cores, at a load average of about 200. Only the proxy differs between the last three rows.

| Faults | Proxy | Runs | Result |
|---|---|---|---|
| `-fault-pattern 'cut random\|degrade'`, seeds 1 to 8 | Today's | 8 | Passed in 30 to 50 s |
| Only the gray failure `bucket`, seeds 11 to 16 | Today's | 6 | Passed in 33 to 48 s |
| The same, seeds 11, 12 and 14 | Before `cca5221` | 3 | Two failed, with 84 and 324 leadership moves in 14 ranges. The second made almost no put for half a minute. |
| The same, seeds 11 to 13 | Today's, with one scan for each connection | 3 | Two made almost no put for over two minutes. One ended with "a write has not succeeded for 2m0s"; the other was stopped for a stack dump. |

In that dump, 288 goroutines of the test were runnable inside the scan of `/proc/net/tcp`, and 106 that forward bytes waited with them for its two threads. Each node had used under 4% of a core.
**The cause is the proxy:** it stalled every link, each timeout opened a connection, and each connection started a scan. That also outlasts the fault.

Reading found no unbounded wait in the node's circuit breaker, request limiter or connection pool: an open breaker admits a probe every 200 ms, and a wait for a slot or a dial has a deadline.
The run that passed two minutes late on one core was not reproduced.
