# Detecting a restored disk

[disk-evidence.md](disk-evidence.md) later replaced confirmation by the bucket.

**Problem.** A node must notice that its disk is an earlier copy (I11), however often it restarts before it meets a witness.
A node that only crashed must never be retired. The rejected options below failed on paper and were not built.

| Option | Why it fails |
|---|---|
| Compare the WAL sequence with the highest that a peer saw | The copy keeps writing and overtakes the record |
| Compare (boot number, sequence) | The copy overtakes the record by restarting |
| Random boot IDs; a witness keeps the newest position that it sees | The copy's first frame overwrites the evidence |
| Keep only the last N boots | N restarts discard the evidence |
| One overwritten boot object per node | A failed PUT may land late and hide a newer boot, and an acknowledged one may be truncated |

**Decision.** The disk keeps every boot's ID and the sequence that it recovered, which fixes permanently where the previous boot ended.
A witness moves its record to a new boot only when that boot reports having found exactly the current record in its history.
From then on the witness discards frames of earlier boots. Without that, a delayed acknowledgement could count after the node had been
confirmed without it. The same exchange makes a confirmation fresh, because it names the new boot's random ID.

A healthy node is safe because everything that it publishes is durable first: the boot is saved before the first frame, frames carry
only synced sequences, and the WAL syncs what it recovers.

Boot objects keep their evidence in their names, so checking them takes one LIST and survives truncated uploads and flipped bits.

**Rollback within one boot.** Boot objects cannot expose a copy of a running node. Writing the position to the bucket every 10 s would
cost 60 PUT/s on 600 nodes and still miss the last 10 s. While all peers are up, any majority contains a witness, so positions are
written only while a peer is suspected. That covers the usual sequence, in which the node and its witness stop one after the other.
Making each witnessed position durable before acting on the frame would close the 200 ms window on the peers' disks, but would put a
second sync in every write. It was not done.

**A sole voter.** "All peers agree" is true of no peers, and a copy of the first node from before the others joined has none. It would
elect itself and serve an empty database. So an empty peer list confirms nothing, and a single node needs the bucket to start.

**Wrong guess.** The seeded fault schedules were expected to cover every rule. Of eight planted bugs, two survived them and the first
directed tests: adopting a boot without verification, and confirming before the record is durable. Each now has its own test.
