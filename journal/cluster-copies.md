# Copies of a cluster

## Problem

Snapshots of three data directories, started at other addresses, damaged the running original of `bc0087f` in four ways.

| Path | Damage |
|---|---|
| Heartbeats | The copies had witnessed each other's new boots and told the originals, which retired. |
| Boot and witness objects | The originals retired at their next restart. |
| Garbage collection | The copy deleted the objects that the original had uploaded since. |
| Recorded addresses | A `delete-range` for the copy was forwarded to the original. |

## Options

They were compared by reasoning, and only the chosen ones were built.

| Option | Result |
|---|---|
| Require a flag for every change of address | Rejected. Pods change address unattended, a script that clones would pass the flag too, and a copy on an isolated network keeps its addresses. |
| A lease with an expiry time | Rejected. It depends on clocks, and an outage of the bucket would end it. |
| Read the token before serving | Rejected. Start-up would wait for the bucket (I5). |
| Only a token | Insufficient. A copy with its own bucket owns that bucket, and still reaches the original's nodes. |
| Only ask the previous address | Insufficient. The original may be down at that moment, or on another network. |
| A history ID in every frame and request | Rejected. Nodes must exchange frames before they can agree on a new ID. |
| Ask at a new location, drop recorded addresses that `--join` does not vouch for, and renew a token | Chosen. [docs/copies.md](../docs/copies.md) has the rules. |

## Details

- A design on paper kept the last two tokens. A PUT that lands late, or a bucket that was copied some minutes earlier, then shows the owner a token that it has forgotten,
  and a healthy cluster stops. The state now keeps the last token of each of 32 writers, which identifies every token that they issued.
- A moved node first stored the list of addresses in its system state as forbidden. The simulator broke that within 120 seeds: the saved address of a removed node was not in the list, and
  neither is one that a stale copy learns after its start. Each recorded address now has an epoch, which the system leader raises for the nodes that report to it. That also removed a background probe.
- A copy that finds a foreign token issues none, or its restarts would push the evidence out of that list.
- Any failed request restarts the delay before a takeover. Otherwise a copy that has waited through an outage races the owner when the bucket returns.
- Delaying boot objects until ownership is known deadlocked restarts with a minority down while the bucket still confirmed disks. It needs [positive evidence](disk-evidence.md) for them.
- The check before a deletion is in the object client, so it covers data and overflow objects, and any later caller.
- The [bucket label](bucket-label.md) stays. Without it, a missing token could mean a wrong bucket, a cluster of `bc0087f`, or an operator's decision to release a fork.
- To fence a cluster, store a token with a new writer and a higher sequence: that cluster stops at its next renewal.
- A token changes the system range's state, which counted as activity and would have kept three nodes out of their idle mode. It now counts only if the state's version changes.
- Ceph rejects a quoted `If-Match`, and Amazon S3 is reported to accept both forms (github.com/block/buzz issue 3002, github.com/versity/versitygw pull request 1715).
  The client sends no quotes. SeaweedFS 4.18 passes the contract tests with that; Ceph and Amazon S3 were not tested.

## Measurements

Idle CPU of three local nodes with 12,000 ranges, in percent of a core, from 90 s after the splits. Both clusters ran at once on a busy 32-core machine, and each row is 30 s.

| With renewals | With the renewal task removed |
|---|---|
| 4.5, 3.7, 3.7 | 4.5, 4.0, 3.9 |
| 4.0, 3.5, 3.5 | 3.9, 3.2, 3.3 |
| 5.4, 3.7, 3.7 | 4.7, 3.5, 3.7 |

`status` reported an outage of that idle cluster's bucket after 4.1 s, in one run.

| Planted bug | Seeds until the simulator found it |
|---|---|
| Start a copy beside its original | 15 |
| Use the original's addresses in a copy | 9. It had survived 42 while the originals were rarely all stopped for the copy's whole probe. |
| Take ownership without a delay | 51 |
| Delete without the token | 12 |
| Record the boot of a copy | 12 |
