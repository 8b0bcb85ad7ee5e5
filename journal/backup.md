# Backup and restore

## Problem

The bucket alone cannot be restored: manifests and hot data are on the nodes. A backup must copy both while the collector deletes objects and boundaries move.
A restore must give ranges references to objects that they did not upload, which I8 forbids in general and the GC epoch fence (I4) refuses after two epochs.

The options below were decided by reasoning. Only the chosen ones were built and measured.

## Who moves the bytes

| Option | For | Against |
|---|---|---|
| Nodes write to the location | Scales with the cluster | Every node needs the location's credentials, an administrator could aim nodes at any host, and `file://` would need a shared mount |
| The command reads the cluster's bucket | No new node methods | The operator needs the cluster's bucket credentials, and a wrong bucket in a restore fails late |
| **The command copies through node methods** | Needs only `--endpoints` and the URL | One machine's link bounds the rate |

An object can exceed a frame (64 MiB plus one value, against 64 MiB), and the store has only single PUTs. So a node assembles 4 MiB chunks in memory, within a sixteenth of its memory limit.
The node answers with the offset that it needs, which covers retries, changes of leader and resumption with one rule.

## The source's collector

| Option | Outcome |
|---|---|
| Set `gc_paused` | A killed backup leaves collection off, and the bucket grows unnoticed. |
| A lease that pins objects | Needs replicated state, renewal and a clock, and still needs a path for an expired lease. |
| **Read the span's manifest again after a 404** | No state. After the upload step, any later manifest of a key satisfies the guarantee (I2). |

A first sketch read each manifest just before copying its objects, which keeps manifests fresh. It failed on packed objects: an object has no index, so its tables can be checked only
if all ranges that refer to it are known. Rounds over all remaining spans know them, and give exact totals for the progress display too.
With `gc_interval=1s`, `gc_grace=0s`, continuous `gc run` and one object in transfer, 8 of 9 backups took two rounds and the other took one.

## The target's collector

| Option | Outcome |
|---|---|
| Commit each range as its objects arrive | A packed object serves ranges that commit hours apart, and the fence refuses the later ones. |
| Set `gc_paused` | An operator or a `gc run` in flight can still advance the epoch, and the restore would have to start again. |
| **Refuse `IssueGCEpoch` while the system state records a restore** | The epoch is fixed by the log. Copies are named with it, so their names are deterministic, and resuming is a listing. |

The same record makes nodes refuse reads and writes. Without that, a get would answer "not found" for a key that is still to come, and an upload would drop a tombstone that the restored run needs (I3).

## Traps found while designing `LoadManifest`

- **"Load if the manifest is empty" is not idempotent.** After an interruption, a loaded range can merge with one that is not, or compact. The command replaces a span instead, and a resumed restore loads everything again.
- **A replacement that is delayed past the end of the restore would undo writes.** Conditions on the range's epoch, generation and a load counter all missed a range deletion in between.
  The command therefore names the log index at which the leader examined the range, and applies only as the next entry.
- **Source generations mean nothing in the target.** Left in place, `OldestGeneration` lets `verify` "repair" a lost object from empty hot data and report success. Restored tables get generation 0.
- **A cluster whose scan is empty can hold tombstones** above the restored runs. A range deletion would clear them, but also a racing write, so the restore uploads and compacts them away.

## Planted bugs

Each was caught by `go test ./internal/operations/backup`: keeping `OldestGeneration`; skipping the upload step; treating a range with a collected object as complete; skipping the check for keys and tombstones;
loading only the first range of a span that the target has split.

## Measurements

docs/backup.md has the table. With 3 nodes, 12,000 ranges and 2.2 GiB, on 12 CPUs shared with other work:

| Backup | | Restore | |
|---|---|---|---|
| Upload | 8.6 s | Split | 2.6 s |
| Read manifests | 0.5 s | Copy | 6.7 s, 335 MiB/s |
| Copy | 5.0 s, 450 MiB/s | Check and load | 2.2 s |

After 10 s of the meter job on 12,000 ranges (24 MiB), the backup took 4.0 s and the restore 4.8 s. The restored cluster passed `verify`, and its full scan had the source's checksum.
The manifests took 2 MB, about 165 bytes per reference.
