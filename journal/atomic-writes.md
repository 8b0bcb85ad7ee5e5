# Atomic and newest-wins writes

**Problem.** With 10% late and 10% repeated reports, plain puts left 33,237 of 200,000 meters with an old state. A compare-and-swap loop ran at a third of the rate, and was not atomic with the history.

## Decisions

Only the chosen option of each was built, so the reasons are arguments, not measurements.

- **The cache also rejects.** A cache of upper bounds alone would send the 20% of late and repeated reports through a latch and a lookup. A bound becomes exact once its write is applied. Apply reports each write that it ignores, such as a retry, and that key is dropped. A range deletion or expiry turns all versions back into bounds, in constant time.
- **Whole keys, not hashes.** A collision would lose a write. Records lie in one byte slice per range, without the span's common prefix. One table per worker would stall it at each rehash.
- **No LRU.** Meters report in a cycle, in which LRU has no hit once the cache is too small. A full cache refuses keys, and is emptied only when refusals far outnumber hits.
- **Any number of conditions.** All latches are taken at once, so there is no deadlock. A retry must report the same skipped puts, so each has a deduplication record with a derived ID, which needs no new format.
- **A divided group is a retryable refusal,** since it lasts only until realignment. It needs no failure record.
- **On the wire it is a put with an unknown condition.** Release 0.3 refuses that, whereas an unknown kind closes the stream and leaves other writes in doubt.
- **Leaders realign boundaries,** so an interrupted command or a split under stale rules is repaired too.
- **In a `Writer`, newest-wins puts of a key share a lock.** Serializing them would limit the busiest meter to one report per round trip.

## Measurements

These are single runs at commit `e5fd982a` or just before it. Three nodes, the bucket and the client shared three cores of a busy AMD EPYC virtual machine, so latencies say little. G25 has not been measured in the dense layout.

`bench meters --meters 300000 --ranges 600 --rate 80000 --warmup 0s --windows 3 --duration 10s`, with no wrong answer in either:

| | Server CPU per put, µs | Put p99, ms |
|---|---|---|
| Plain | 25.0, 24.2, 24.6 | 47, 22, 20 |
| `--atomic`, from empty caches | 26.1, 24.9, 25.8 | 68, 28, 45 |

`BenchmarkDecideAndRaise`, with 13 million meters, gave 43 bytes per meter and 1.5 µs per write while that load ran. The estimate was 0.2 µs. Nothing prefetches the slot or the record yet.

| One range, one caller | Plain | New |
|---|---|---|
| `batch write`, 100,000 lines of 128 B | 1.36 s | 1.78 s uncached, 1.11 s cached |
| `batch write`, 32 lines of 1 MiB | 0.76 s | 0.66 s |
| RESP pipelines of 1,000 puts | 129,000/s | 116,000/s by `MSET`; 74,000/s if half are uncached `IFNEWER` |

**Failover,** at 30,000 puts/s with 100,000 meters in 300 ranges: after a SIGKILL, the worst range stall was 183 ms, put p99 went from 30 to 39 ms, and no answer was wrong.
The node stayed down. The run counted 22 errors, whose cause was not examined; the job's merges need that node.

**Bucket outage,** with all states evicted: 2,000 reports with cached versions took 0.06 s. 2,000 without ended at their 8 s timeout with an unknown outcome, since an attempt was in flight. None of them took effect.

## Planted bugs

The simulator found six within 13 seeds each. It missed a seventh, a cache that trusts an ignored retry, in 423 seeds, so that one is not in its list; `TestIgnoredRetryDoesNotRejectLaterWrite` covers it.
