# A cluster counted as ready while two ranges listed a retired node

**Found by** a model-run `TestPromisesHoldUnderFaults` with three replicas at `479a35e`, once, after 18 minutes on an overloaded machine.

**How it showed.** A node started on an old disk, retired and rejoined with a new ID. `admin.WaitUntilReady` succeeded within 2 s, and the test killed another node. Writes then failed with "not leader" for two minutes, until that node returned.

**Cause, in part.** Two ranges with an unfinished move still had four members, among them the retired node and the killed one. Their repair had not run; for one, a merge had just failed. Why `UnderReplicatedCount` was zero is not known.

**Open.** There is no fix, and no test shows it reliably.
