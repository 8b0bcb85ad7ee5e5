# Two former machines confirmed two copies of five replicas

**Found by** a review of the fix for [two stop objects](two-stop-objects-confirm-copies.md).

**How it showed.** D and E crashed and were moved to other machines. A voter X saw neither afterwards, and failed. D and E acknowledged a write with A and B.
In a bucket outage, both old directories started on their old machines, and served the old value with X.

**Cause.** D and E each counted the other as a witness. X can miss both moves in two ways, and each has its own fix.

| X | Fix |
|---|---|
| Became a voter later, while D and E were down again | The old directories wait. While only its machine confirms a disk, a replica of five ignores a voter that its state lacks, until three voters have checked the disk. A replica without data also confirms no read, since X may be a paused leader. |
| Was a voter, but partitioned from D and E | The moved nodes wait. A heartbeat says that its receiver is no witness of the sender's move yet. If that holds in both directions, neither saves the other as a witness until all peers of one have seen it. Meanwhile one such witness is discounted. |

**Rejected.**
- Discounting every witness that has ever lost power. With one voter down and one power loss, five replicas would survive no second failure. After consecutive moves, the later old directory rejects the earlier one, so only concurrent moves matter.
- Saving which pairs moved concurrently, which would cover both rows. It is a new stored marker, and a power loss of all nodes would set it for ever.
- Requiring the bucket or four of five after every crash. Three of five must serve after a crash of all processes.

**Cost.** In a bucket outage, three of five wait if one of them has restarted and missed the addition of another. The second fix stops only the four of five that already wait after two power losses.
Release 0.3 has neither fix, so both nodes must run 0.4.

**Tests.** `TestTwoFormerMachinesLoseNoWrite`, `TestTwoMovesDuringPartitionLoseNoWrite`, `TestWaitAfterMissedVoterChangeEnds` and `TestConsecutivePowerLossesStopNoMajority` in internal/server/node.
