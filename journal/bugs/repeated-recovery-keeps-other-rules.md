# A repeated `recover cluster` with another point kept the first point's retention rules

Found by a model-run test on real processes.

**Symptom.** The command was interrupted in its wait for the leases, and repeated with an earlier point. The cluster had that point's data, but the newest point's rule of 5 s, and `retention resume` removed every key.

**Cause.** An adoption changes nothing once a cluster has any rule, so the first run's rules passed for its own.

**Fix.** An adoption first deletes paused rules, which an operator has not put in force. That also covers another backup after `restore --abort`. Rules and users are now adopted after the wait.

**Rejected.** A flag for adopted rules needs a new format, and would not protect a cluster before finalization.

**Cost.** Paused rules of the target are replaced even if an operator has edited them; the command says so.

**Test.** `TestRepeatedClusterRecoveryAdoptsRulesOfItsOwnPoint`.
