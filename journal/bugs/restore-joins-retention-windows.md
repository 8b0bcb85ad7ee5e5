# A compaction during a restore gave old keys the newest write time

Found by a model-run test on real processes.

**Symptom.** With 3 s between the load of a range and the adoption of the retention rules, its keys expired up to one duration late.

**Cause.** Automatic compactions ran during a restore, without the rules that keep runs of different times apart.

**Fix.** None is planned for a range while its fence or the node's system state shows a restore. The state that ends the restore has the rules.

**Rejected.** Adopting the rules before the load leaves a node that has not learned of them, and leaves them behind after an abort.

**Cost.** None: the range takes no write meanwhile.

**Test.** `TestNoCompactionPrecedesTheAdoptionOfRetentionRules`.
