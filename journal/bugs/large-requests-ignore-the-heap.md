# Large requests ignored the measured heap

Found by CI, where the mixed load reached 319 MiB at `--memory-limit` 256 MiB on 32 cores.

**Method.** A patched build sampled the runtime's metrics and every account each 25 ms, and wrote heap profiles at the peaks.

**Cause.** The live heap, not the collector. Connections, stacks, memtables and the runtime took about 140 of the soft limit's 190 MiB, so the budget's capacity was at its floor of 9. But requests held 70 to 98 MiB, through exceptions:

- Each of about 20 empty accounts could take one value of 4 MiB, up to the largest capacity in all, and without a bound until a measurement, 100 ms apart, had exceeded the target.
- A batch's overdraft, a gRPC write above its share and the pages of feeds needed no admission. Four stalled feed streams held 40 MiB.
- A pooled RESP pipeline kept the steps of its longest use, uncounted, and an idle connection kept 16 KiB.

With the live heap at the soft limit, the collector ran every 30 ms. In three of five runs its CPU limiter then stopped the assists, and garbage added up to 30 MiB.
Wrong guesses: the scavenger kept up, and fragmentation and the caches of eight processors took only 10 to 20 MiB.

**Fix.** All these exceptions pass one [limiter](../../internal/platform/memorybudget/README.md), which paces them above a ceiling of the heap. It never refuses for good, since other memory can keep a heap there. Each collection cycle is measured at once.
A blocked feed stream keeps only its encoded response, and RESP drops its spare memory.

| Change, each added to the previous; 32 CPUs with a load average of 80 to 210 | Leader's peak RSS in MiB |
|---|---|
| None | 234, 304, 287, 264, 275, 301 |
| A fixed interval of 250 ms above the ceiling; feeds; pooled steps | 230 to 247 in 5 runs |
| An interval that grows with the excess; gRPC writes; idle buffers | 226 to 245 in 24 runs |
| A lower ceiling; small buffers for more new connections | 226 to 246 in 9 runs with profiling |
| The final code, with the unpaced 26 MiB below; load average 64 to 136 | 222 to 238 in 17 runs, 246, 248 |

**Regression of the first version.** A model-run test found that 8,000 ranges keep the heap above the ceiling by themselves. Two readers of 4 MiB then had 13 reads instead of 273, and a lone gRPC put was often refused. Requests may now hold 26 MiB without pacing, and the readers have 259.
With that and a fixed interval of 50 ms instead, one of 12 mixed runs reached 274 MiB. An interval that reaches 2 s sooner gained nothing in 24 runs, which reached 248.

**Remainder.** A follower cannot pace a leader whose own heap has room. The highest peak with profiles was that of a node that had lost the leadership on a starved machine. No run had an idle machine.

**Also found.** A `BatchGet` that held 24 MiB in its overdraft excluded its own last read while the heap was above the target, and failed after 30 s. Overdrafts now only delay other large requests.

**Cost.** At 128 MiB, 60 puts of 4 MiB take about 19 s instead of 15. With 8,000 ranges and 19 callers of large values at 256 MiB, most kinds had up to three fifths fewer successes, and the peak fell from 246 to 231 MiB, in one run each. A plain put has no new work.

**Tests.** `TestAllKindsOfRequestStayWithinMemoryLimit` has its first assertion again: the anonymous memory, and with `-full` the whole RSS. A margin of 8 MiB in 19 runs is too little to assert the latter in every CI run. Also those of `large_requests_test.go`, `TestPipelineHasNoSpareStepsWhileHeapIsAboveTarget`, `TestIdleCompactConnectionReturnsItsReadBuffer` and `TestLargeFeedResponseKeepsOnlyItsEncoding`.
