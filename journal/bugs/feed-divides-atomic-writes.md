# A feed divided atomic writes after a change of key group rules

**Found by** two model-run tests, on real processes.

**How it showed.** `key-group set` moved a boundary while a consumer followed, and 100 of 100 writes arrived in two batches. After a finer rule had allowed a split inside a former group, all 40 earlier writes did.

**Cause.** A consumer reads each share of its keys by itself. Its shares kept a boundary that had gone, and took up every new one.

**Fix.** The system state keeps the rules that were replaced while there were feeds. A range refuses a page with changes of a current or former group that it covers only in part, and the consumer makes one share of that group until it has caught up.
The leader of its first key reads that share from all its ranges. No stored change says which write it belongs to, but those of one write have consecutive sequences, and a page ends between log entries. So the response ends at the lowest of the pages' ends, unless another piece has changes on both sides of that; then the leader reads on. Two pieces that both have one sequence were already split, and end independently.
A former rule stops counting once the consumer is complete until 10 minutes after its replacement.

**Rejected.** Refusing only a read that ends inside a group of one range leaves the second case. Forbidding splits inside a former group for `feed_retention` blocks the relief for which a rule is made finer. A mark on each change needs new formats of memtables, tables and segments, and costs every atomic write.
A first version cut all pieces at one sequence, and held up to 8 MB once one of three was independent. It also read two pieces of one range with two calls, which divided 1 of 11,284 writes on real processes.

**Limits.** Only the first case is fixed before cluster version 5, and programs that were built with 0.4 keep both. A consumer whose clock is over 10 minutes ahead can pass a former rule early. A response that reaches 48 MiB without a safe end is sent as it is.

**Test.** `TestConsumerJoinsGroupWhoseBoundaryHasMoved`, `TestGroupInOneRangeIsReadAtOneInstant`, `TestAtomicWritesOfFormerGroupsArriveWhole`, `TestCutsDivideNoWrite`.

**Cost.** Until it has caught up, such a group is read one page at a time, and needs all of its ranges. Other keys are unaffected.
