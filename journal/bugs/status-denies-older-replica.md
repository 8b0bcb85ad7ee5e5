# `status` said that keys had no replica although a running node held one

**Found by** a model-run check of full disks.

**How it showed.** A running node had not applied a split, and the other voters of the right half were down. `status` said "Some keys have no replica on a node that answers".
An operator could have given up data that `recover range` would have saved.

**Cause.** The survey has only the reports of leaders and of replicas without a leader, and a newer descriptor displaces all of an older one that it overlaps. A gap in it proves only that no node leads those keys.

**Fix.** The problem says what the survey knows. `recover range --dry-run` asks for every replica, and names the node that holds the keys.

**Rejected.** Listing the displaced part as a range: its ID and voters are those of the other half.

**Cost.** The text of `ranges_missing` has changed; its code has not.

**Test.** `TestStatusDoesNotDenyAReplicaThatMissedASplit` in internal/operations/recovery.
