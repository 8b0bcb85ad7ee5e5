# A feed divided atomic writes after a change of key group rules

**Found by** two model-run tests, on real processes.

**How it showed.** `key-group set` moved a boundary while a consumer followed, and 100 of 100 writes arrived in two batches. After a finer rule had allowed a split inside a former group, all 40 earlier writes did.

**Cause.** A consumer reads each share of its keys by itself. Its shares kept a boundary that had gone, and took up every new one.

**Fix.** No stored change says which write it belongs to. But those of one write have consecutive sequences, and a page ends between log entries. So a write can leave a page only at an **open** change, whose neighbour in the log the page lacks.
The system state keeps the rules that were replaced while there were feeds. A range refuses a page with an open change in a current or former group that it covers only in part, and the consumer makes one share of that group.
The leader of its first key reads that share from all its ranges at once. A page with open changes above the lowest of the pages' ends is cut there; if a write may lie across that, the leader reads on. Changes from after a split have no open ones, so the ranges then continue by themselves.
A former rule stops counting once the consumer is complete until 10 minutes after its replacement.

**Rejected.** Refusing only a read that ends inside a group of one range leaves the second case. Forbidding splits inside a former group for `feed_retention` blocks the relief for which a rule is made finer. A mark on each change needs new formats of memtables, tables and segments, and costs every atomic write.

**Wrong versions.** The first read two pieces of one range with two calls, which divided 1 of 11,284 writes. The second joined a group at any change, read its ranges in series, and took one sequence in two pieces as proof that they share no write. A model-run check broke it three times:
- A group of 40 ranges with 100 ms of latency delivered nothing, since each attempt timed out.
- A piece can cover two former ranges, so that proof was false, and 77 of 100 writes were divided.
- A read that did not follow never ended under load, since it had no fixed target. Each key now keeps its first.

**Limits.** Only the first case is fixed before cluster version 5, and programs that were built with 0.4 keep both. A consumer whose clock is over 10 minutes ahead can pass a former rule early. If a former group's large backlog was split into many ranges before its upload, a batch has a segment of each, which can exceed 6 MiB; one that reaches 48 MiB without a safe end is a gap. At first it was sent as it was, which could divide a write; reading on would exceed the size of a response.

**Test.** `divided_group_test.go`, `TestOversizedGroupWithoutSafeCutIsAGap` and `TestCutsDivideNoWrite` in internal/operations/changefeed.

**Cost.** While a consumer reads writes that span several ranges, their group needs all of those ranges. Other keys are unaffected.
