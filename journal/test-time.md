# The time of `go test ./...`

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
