# A lost object stays referenced after prefix deletions of all its keys (open, no safe fix)

**Found by** a model-run check of tiering.

**How it shows.** An object holds `m/1/a` and `m/2/a`, its hot copies are evicted, and the bucket loses it. After deletions of the prefixes `m/1/` and `m/2/`, `gc run` still reports it.

**Cause.** A reference has a span, not a list of keys, and the gap between the prefixes is still in it.

**Why no fix exists.** Compare two tables of equal size, entry count and first and last key.

1. All keys have one of the two prefixes. The promise that `objects_lost` lasts until the keys are range-deleted demands that the report ends.
2. One key is `m/10`, which lies between them. The same promise demands that the report stays, and a read of that key must fail instead of answering "absent".

Without the object and its hot copies, the nodes hold nothing that names a key inside the table. Only a cached index could, and it need not exist.

**Rejected.** Storing each table's keys or prefixes in the manifest: prefixes are arbitrary, so that is a second copy of the keys in replicated state, and existing tables would lack it.

**Remedy.** A range deletion of the span that `verify` names.

**Test.** `TestKnownIssueLostObjectOutlastsPrefixDeletions` in internal/tiering/gc.

A second model checked this argument, and found no way around it.
