# All nodes exited as copies after an undetected rollback (H48)

**How it showed.** One node served from a restored disk in a bucket outage. The witness returned, exported its writes and rejoined. When the bucket returned, all nodes exited as copies. The manual named that exit only for a wrong clock, and the test of the export deleted the owner record first.

**Cause.** The owner record held a token that only the lost history had issued.

| Option | Outcome |
|---|---|
| Document the exit | Right while no witness has returned: the token is then the only sign of the rollback, and the other history may still run. Afterwards that history has no log left, so the exit protects nothing. |
| The witness commits the lost tokens to the system range before it discards its replica | Rejected: the restored node often retires when the witness returns, so no entry commits until the witness has taken the snapshot. |
| The witness sends them with its requests for a lease | Rejected: a new leader would lack them for up to 5 s, and declare the fork first. |
| The witness keeps them on its disk, and a leader that finds a foreign token asks the live voters | Chosen. It extends the comparison of tokens and the existing question to the voters, and needs no log entry. |

The leader then does what follows an operator's deletion of the record: it waits for an unchanged token, abandons the lost history's recovery points, pauses retention and interrupts feeds. It also pins the objects, since no operator has given them up.
Only tokens up to one after the witness's last applied token match. A later one means that the other history continued without that voter.

**A wrong guess.** I expected every rollback that loses a token to show as a conflict of committed entries. A follower stores a commit only with the next entry, so a crashed witness can discard a lone lost token as uncommitted. After a rollback by a few seconds the nodes therefore still exit, with their files and the steps in the message. `TestExportHasEvictedWritesAndOmitsDeletedKeys` is such a case, and still deletes the record.

**Tests.** `TestTokenOfLostHistoryStopsNoNode`, `TestTokenOfLostHistoryStopsClusterWithoutWitness` and `TestIsTokenOfLostHistory`. The last case of `TestFaultModelLimitWrongClockOrdersHistories` demanded the exit. It now demands what its other cases do, and the pin.
