# Cluster version and background comparison

With one node rolled back to `efab65b`, the system range diverged while `status` was ok. Both builds called themselves version 1, and the decoder dropped the fields
of a log entry that it did not know.

## Refusing other builds

A version in the system state, raised once all nodes support it, allows rolling upgrades, but every new command and table format must then check it. This release changes several at once,
and `bc0087f` could not take part. So the cluster version is a constant of the build, and frames, joins and reports must carry the same one. An upgrade is a restart of the whole cluster.
Reports matter too: an old node would store the system state without its new fields, under the current version number.

A data directory is marked before any replica opens it. `bc0087f` and `efab65b` both exited with 3 on such a directory, which then started under its old node ID, and neither was admitted as a new node.

An old log can still diverge at replay. `config set` passes names as text, so an entry that version 1 refused for an unknown name would succeed on a replica that applies it after the upgrade.
Entries without the leader's validation mark therefore accept only the names of version 1.

## Comparing replicas

| Option | Outcome |
|---|---|
| A `ComputeDigest` entry per range, as in `verify` | Rejected. It would wake and sync 12,000 idle ranges. |
| Compare at equal applied indexes | Rejected. Those rarely coincide in a busy range. |
| Store the index of the last command | Rejected. Existing checkpoints lack it. |
| Sample the leader's immutable state before and after asking | Chosen. An unchanged pointer covers every index in between, with no change to the write path. |

With 12,000 empty, idle replicas per node, a CPU profile of 120 s gave the comparison 0.10 to 0.15 s on each of three nodes, about 0.1% of a core. Large manifests were not measured;
each state is hashed once. The comparison leaves out keys, values and deduplication records, and repairs nothing, since a majority can be the wrong side.
