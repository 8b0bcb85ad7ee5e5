# A delayed attempt of an administrative command undid later ones

Found by model-run checks of the clients, of security and of delayed commands.

**Symptom.** With the connection to the system leader delayed by seconds, `user grant` succeeded through another node, `user revoke` succeeded, and the
right then returned. So did revoked tokens, old settings, a cancelled decommission and a user's deletion. A delayed `range move` cut five voters to three.

**Cause.** The router repeats methods without deduplication. These were idempotent, which suffices only while no other change intervenes.

**Fix.** Commands of the system range carry a ticket: the command sequence that the caller has read, and a random ID. Apply accepts one ticket per sequence, and keeps
the last 256 IDs, so a retry learns that it has succeeded and a loser of a race can safely take a new ticket. Splits, merges and moves name the versions of their range,
since they must work without the system range. A move also keeps `replicas` voters instead of three. `node confirm-disk` names the node's process.
A command that fails its check, such as `user revoke` without a grant, first commits an empty ticket and checks again, since an earlier command may still be under way.
For the same reason `restore --abort` raises the restore's sequence even if it finds none (`TestDelayedRestoreDoesNotBeginAfterAbort`).

**Rejected.** A sequence that only real changes raise, as the retention rules had: setting the old value again after an unknown outcome would not cancel the attempt.
`ConfigVersion` for moves: a move raises it itself, so a retry could not resume. Node IDs for moves: moving a replica back restores them, whereas replica IDs are never reused.
Leadership transfers and automatic splits stay unfenced, since the cluster makes them at any time by itself.
A delayed report of a node's earlier process can still record its old address; in a trial, the next report corrected that within 0.5 s.

**Cost.** One more round trip per command and per split key. Concurrent commands retry with a random backoff. The system state grows by at most 2.3 KB (cluster version 3).
The command line of an earlier release is refused for these changes of the system range.

**Tests.** `internal/replication/fencing/fencing_test.go`, `internal/replication/system/ticket_test.go`, `internal/operations/admin/delayed_attempts_test.go` and `TestFailedRevocationCancelsDelayedGrant`.
The simulator now stalls such commands. It found an ignored ticket after 7 seeds, and a split without an epoch after 18. Stalling at random found the latter in none of 150: the second command of a pair must be left unimpaired.
