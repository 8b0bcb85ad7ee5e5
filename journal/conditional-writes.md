# Conditional writes under contention and outage

**Contention.** Each write that waited on a latch took the next latch, and so its own Raft round, even to fail.

Evaluating all waiters in order against a running value would need one entry, but is wrong: apply ignores a retried write, so the running value can differ from the real one
(`TestWaiterIsNotEvaluatedAgainstARetryThatApplyIgnores`). Failures change nothing, so they are logged together, then one success, and the rest look up again.

1,000 callers incremented one key by get and compare-and-swap for 5 s, on three local nodes of a busy machine, in alternating runs:

| Build | Successes | Failures |
|---|---|---|
| `bc0087f` | 3, 3, 4 | 3,287 to 4,227 |
| Shared entries | 444, 722, 699 | 291,569 to 452,675 |

**Outage.** A range had at most 256 latches because every write searched them linearly, so 256 writes that waited for the bucket excluded all others. They are now sorted and unlimited.
That was not enough: 300 cold writes of 16 KiB filled the node's budget for calls, and hot writes were refused as overload. Cold lookups may now hold half of it.
Only the write that took a latch is counted, and one is always admitted, so many large writes of one cold key can still fill it.
