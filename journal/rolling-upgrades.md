# Rolling upgrades with a way back

**Problem.** The upgrades to 0.2 and 0.3 stopped every node, and going back meant a restore that lost writes. Release 0.3 refuses any cluster version but 3 in a peer frame, join, report
or command, stops at an unknown log field, refuses an unknown setting at apply (so the system range would diverge), and silently drops unknown fields of recovery points and cached system states.
Its one opening is that methods ignore unknown CBOR fields.

## Options

| Question | Option | Outcome |
|---|---|---|
| Negotiation | An intermediate release that only adds it | Rejected: two upgrades for operators |
| | One binary for versions 3 and 4. It sends 3 in the old field, and its newest version in a field that 0.3 ignores. | Chosen |
| When to switch | Automatically, once all nodes support 4 | Rejected: the last restart would end the way back |
| | `upgrade finalize`: survey, mark every data directory, commit | Chosen. The marks come first, so 0.3 refuses a member's directory before it can hold a new format. |
| How a node learns the version | From the system state or any peer frame, as first designed | Rejected: a copy of a cluster has the same ID and its frames can reach the original, so a rehearsal on a copy could finalize production |
| | From the system state alone, stored in the identity record before it is used | Chosen. A cut-off node switches late, which readers must tolerate anyway. The command waits for every member. |
| Frames of version 3 at a finalized node | Refuse them | Rejected: nodes switch up to a report apart, and Raft messages would be lost meanwhile |
| | Accept them | Chosen. 0.3 refuses the frames of version 4, and its reports and joins are refused, so it replicates nothing. |
| Ungated log fields | Compare each proposal with the schema file of version 3 | Rejected: it would put Go type names into the binary's behaviour |
| | A `since:"4"` tag, which the schema test requires and `ProposeCommand` checks | Chosen. The reflection runs only for commands, and only before finalization. |

The cost on the put path is one atomic load for each peer frame.

## Races

- A node joins after the survey: the commit names the marked members, and is refused. The leader checks that before it proposes, since even a refused entry would stop a replica of 0.3.
- A join is admitted at version 3 and logged after the commit: the entry has the version that the leader checked, and is refused at apply.
- A restore or recovery refuses the commit, since a command of 0.3 may be running it.
- A rebuilt system range starts from the newest state of any survivor, so it keeps the version. If no survivor had learned it, the operator finalizes again.
- A replaced node is not asked, so its disk stays unmarked. If it returns with 0.4, it is marked when it receives the system state.

## Results

`make test-upgrade`, with the real 0.3 binary: forward, back, forward and finalize, with the commands of both releases halfway through each pass. Each row is one run, on a shared machine with a load average of up to 30.
The times are the longest call of the recorded load in each phase. The test logs them and does not assert them.

| Nodes | Calls | Failed | Forward | Back | Forward | From finalization on |
|---|---|---|---|---|---|---|
| 3 | 106,265 | 0 | 44 ms | 70 ms | 33 ms | 32 ms |
| 30, on 4 cores | 242,591 | 0 | 299 ms | 368 ms | 502 ms | 373 ms |
| The same, with the new formats of 0.4 | 273,035 | 0 | 254 ms | 159 ms | 134 ms | 405 ms |

**A wrong guess.** I expected 0.3 on a copy of a disk from before the finalization to show as `outdated`. It finds its later boot in the bucket first, retires, and is then refused as a joining node.

## Under faults

A second check used real processes and a recorded load with splits, merges, moves, collections, retention and backups. Each node start chose 0.3 or 0.4 at random, during kills, pauses,
partitions, bucket faults, wiped and rolled-back disks, reboots and new addresses. Each run then returned to 0.3, went forward again and finalized during faults.
Seven runs of four to six minutes, with 3 and 5 replicas, lost no write and gave no wrong answer. In three, `gc run` exited with 1, since a reboot of all nodes had pinned objects.

| Case | Result |
|---|---|
| Three zones of two nodes: forward, back and forward, with `wait-ready --zone` | No error in 4,617 puts; the longest took 37 ms. The command of 0.3 lacks the flag, which the manual did not say. |
| A replaced node returns on 0.3 after finalization | It refuses all peer frames, and forwards requests correctly. On 0.4 it rejoins with a new ID. |
| All disks return to snapshots from before finalization | Nodes of 0.3 stop by themselves. After the runbook's steps, both releases serve, and a second finalization and `recover cluster` work. |
| `restore` and `recover span`, `range` and `cluster` of 0.4, on nodes of 0.3 | All work |
| 0.3 loads the newest point or backup of a finalized cluster | It refuses, and does not fall back to an older one |
| Retention of 30 s across the upgrade | All 120 keys expired after 30.7 to 34.1 s |
| Full disks in a bucket outage | No write was lost. After one node's restart, on either release, `wait-ready` timed out. |
