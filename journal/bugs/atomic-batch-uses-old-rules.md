# `batch write --atomic` divided an atomic write by old key group rules

**Found by** a model-run test of the clients.

**How it showed.** A node was cut off during `key-group set`. In 15 of 20 commands, one line of a group failed its condition and the other was stored.

**Cause.** The command took the rules from any node's copy, once, and the leader accepted each part.

**Fix.** A node answers with the system range's rules, which also corrects commands of 0.4. The command reads them again before each batch, since its input can outlast a change, and stops if a line's group has changed.
A first version failed without the system range, which writes must outlast. After 5 s the command now asks the leaders of its keys, for which `key-group set` has waited.
Sending the rules' version with each write was rejected: it changes the protocol of the write path, and the leader's own copy can be as old.

**Test.** `TestNodeThatMissedRuleChangeServesNoOldRules`, `TestLeaderServesRulesWithoutSystemRange`, `TestAtomicBatchStopsOnceItsRuleHasChanged`.

**Cost.** One more round trip for each batch, and without the system range a wait of 5 s once a minute. The other interfaces do not divide lines, and are unaffected. A node of 0.4 still answers from its copy.
