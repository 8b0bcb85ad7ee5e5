# `--uncertain-keys drop` removed uploaded keys that were never deleted

**Symptom.** A range missed a cycle after 40 prefix deletions, or after one with bounds over 64 bytes. `drop` removed the uploaded keys between and beside those prefixes, with all three commands. `keep` revived the deleted ones, so no choice was right.

**Cause.** A replica [reported](drop-revives-reported-deletion.md) its purges, which are shortened and joined to bound their memory. All of them had one upper bound as their number.

**Fix.** The point takes the reporting replica's applied manifest, if that is later than the entry that it carries forward. Applied state is committed, so those deletions need no choice.
The replica replays its unapplied commands, and reports each deletion that they would execute with its exact span and number. Only those need a choice. An unapplied `recover span` reports the parts in which it loads no table.

| Option | Verdict |
|---|---|
| Report the spans of the manifest's deletion map | Exact, but a compaction prunes them. The test has that case. |
| Flag the widened purges, and drop only the others | It revives the keys of the widened ones. |
| Keep exact spans until the next cycle | [Rejected before](pruned-range-deletion-is-lost.md): their budget refuses deletions in an outage. |
| **Store the replica's manifest** | Chosen. |

**Wrong guess.** That option was first rejected because no entry of the cycle protects its objects. But a cycle keeps every object that overlaps a range that did not answer, and only a cycle that the range answered has scheduled any. That cycle's manifest is the entry which the replica must follow.

**Cost.** One call for each replica that has recent deletions and whose range did not answer.

**What remains.**

- No bounded record shows which hot puts of a stale survivor were deleted, so `drop` still omits all that are [marked](failed-upload-omits-range-deletion.md). They follow the printed recovery time.
- A deletion that no replica has reported is undone. The survivors and the bucket are then the same as without it, so no recovery can know it. Acknowledging a deletion only after a PUT would stop deletions in every bucket outage, and would still not cover the deletions of single keys.

**Tests.** exact_deletions_test.go in internal/operations/recovery, with `TestFaultModelLimitUnreportedDeletionIsUndone`.
