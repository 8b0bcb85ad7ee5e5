# Keys expired after their rule had become `forever`

Found by a model-run check of delayed commands.

**Symptom.** With the system leader's response to a range leader delayed by 400 ms, `retention set ... forever` succeeded, a scan returned the keys, and they then expired.

**Cause.** A leader reads the rules and then proposes `ExpireData`, which named nothing that a change of the rules would invalidate. A paused leader made the interval unbounded.

**Fix.** `ExpireData` names the `Epoch` and `RecoveryCount` from before the rules were read. `retention set` and `delete` commit a `Fence` in each range under the prefix
after the change, even if the rule stayed the same, because the command may repeat one that failed there. A leader whose edit is refused checks again within a second.

**Rejected.** Waiting until each running node has finished its batch proves nothing about a paused one. Fencing before the change would let a range without a quorum keep the rule from changing.

**Cost.** One entry per range under the prefix. While one of them has no quorum, the rule changes but the command exits with 4.

**Tests.** `internal/tiering/retention/rule_change_test.go`. The simulator no longer waits a second after it deletes the rules.
