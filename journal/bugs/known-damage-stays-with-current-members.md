# Only the members of the moment knew of a damaged object

A model-run check of the fixes for last copies found this by reading. Release 0.5 remembered no damage at all.

**Symptom.**

- `verify` found a compacted table corrupt, and part of its keys were still hot. After three moves of its range, all new replicas evicted those last copies by age. So did a node that had been down during `verify`.
- `verify` found an object missing or corrupt while its only holder was down. `node decommission` then finished without `--accept-data-loss`, which needed a cycle's `objects_lost`. No cycle reports corruption.
- `status` reported `objects_expiring`. The nodes restarted in a bucket outage, and disk pressure evicted the copies: 30 of 30 keys were gone once the rule ran, on real processes.

**Cause.** A failed rebuild was reported to the range's live members, and an announced expiration stayed in one process's memory. An eviction reads only the tables that it could rebuild, and nothing in an outage, so nobody else found the damage again.

**Fix.** `system.BucketDamage` replicates both facts, from cluster version 6. A failed rebuild adds its table, and a second table widens the entry to the object, so thousands of ranges that share an object cause two changes. A cycle reads the listed tables, and removes those that are intact or unreferenced. The system leader sets the expiring object, and clears it only after the bucket has answered for it. Evictions, decommissions and the deletion of retired files consult the record.

| Option | Outcome |
|---|---|
| Send the damage records with a snapshot | Covers moves, but neither a node that was down nor a decommission. |
| Add the object to the cycle's `LostObjects` | The next cycle replaces that list from a listing, which shows no corruption. |
| List objects without a table | One corrupt table would keep every range of its object from evicting in an outage. |

**Test.** `TestNewReplicasKeepCopiesOfCorruptTable`, `TestNodeThatMissedTheReportKeepsCopiesOfCorruptTable`, `TestDecommissionOfDeadNodeWaitsAfterFailedRebuild`, `TestRestartInOutageKeepsCopiesOfExpiringObjects` and `TestCycleForgetsDamageOfRestoredOrDeletedTable`.
