# Check of last copies, lost writes and the bucket's rules

A model that had not written the code read `lastcopy`, the inspector, the loader of lost writes, the condition probe, the expiration watch and `tiering/deletion`, and tried what looked weakest.

## Finds

| Find | Shown on | Outcome |
|---|---|---|
| New replicas, and a node that was down, evict the last copies of a table that `verify` has found corrupt | In-memory clusters | [Fixed](../bugs/known-damage-stays-with-current-members.md) |
| A dead node's decommission ends without the flag after `verify` has failed to rebuild an object | In-memory clusters | Fixed, the same |
| A restart in an outage forgets an announced expiration, and disk pressure evicts | Real processes: 30 of 30 keys; none without the restart and outage, or with the fix | Fixed, the same |
| `batch write` exits with 0 after skipping lost writes | Real processes | [Fixed](../bugs/loaded-export-undoes-later-writes.md) |
| A deletion between a lost line's check and its write is undone | An in-memory cluster | A known issue |
| Nothing shows when a node's exports are complete. With 400 ranges they took about 75 s, and a load of the files that existed after a minute left 78 of 2,000 keys unreadable. | Real processes | The runbook now waits for the files. `status` should count the copies without an export. |
| Last copies that are still in a range are in no export, and scans fail, so an operator can save them only by name | Reading | The runbook says so. A command that exports them is not built. |

## What held

All on three real nodes with `disk_limit=256MiB`.

- 200, and then 400, ranges shared one lost object. 400 MiB of puts followed, with random puts, deletions, range deletions, splits, merges and kills. No put of the 400 MiB was refused. With the puts spread over all 400 ranges, each node made about 400 removed copies. Once the exports were complete, one `batch write --force-lost unreadable` left all 2,000 keys equal to the model, and skipped 82 outdated lines. A separate command for each file took about a second.
- Under a lifecycle rule, writes were refused after 162 MiB and nothing was evicted. After the rule had deleted the data and was removed, `gc run` rebuilt 29 objects, 100 MiB of puts succeeded and `verify` passed.

From reading: each place that drops a tombstone or replaces a span adds to the deletion history, and each DELETE of a node goes through the client that asks `Rules.Authorize`. Seven of eight sampled `FenceByField` fields are compared by a handler. The handler of `tiering.record_snapshot_repair` compares nothing, but a late call only stores an object under the deleted snapshot's ID.

## Changed tests

| Test | Judgement |
|---|---|
| `TestRemovedCopyOfKnownDamageOutlastsFullDiskInOutage` | As strict about keeping the copy, which it asserts before it adds 64 KiB. It no longer shows that a copy is deleted on a disk that is over its capacity: without the addition, the deletion waits for space. That loses nothing. |
| `TestFollowersReadForThemselvesIfLeaderStallsInUrgentCheck` | The same assertions. `FreezeNode` also silences the streams, as a real pause does. |
| `bucket_rules_test.go` | Stricter: it no longer depends on the receiver's name, and the compiler requires a verifier. It still accepts a verifier that names the body and ignores it. |
| `TestDecommissionedNodeChecksItsCopiesBeforeItExits` | Stricter than its known issue: it adds restarts and checks all keys. |
| `TestLoadedExportUndoesNoLaterWrite` | Stricter: it adds a later deletion and a forced line. |

## Not tried

Retention with removed copies; thousands of ranges on one object; clusters before finalization, which store no damage; ignored PUT conditions and 409 beyond reading; a takeover's pin on real processes; release 0.5 with these scripts. A table that only a named snapshot references is still reported only to the live members of its ranges.
