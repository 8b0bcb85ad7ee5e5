# Keeping a majority of copies through a split (I6)

**Problem.** A follower can hold an acknowledged write for the right half in its log and then receive a snapshot of the narrower parent, which discards it. If that
happens to two of three replicas, one disk holds the only copy.

**First design.** No replica truncates its log past the split until a majority holds both halves. Working it through showed two costs. The rule must survive restarts,
so it pins WAL or checkpoint space. And a replica that got the parent by snapshot has no such log, so as leader it would still send the narrower snapshot.

**Rejected.** "Send no snapshot while a split is unsettled" is safe but can stop a range that has a live majority: the leader has truncated, one follower is dead, and the other needs the snapshot.

**Choice.** The receiver decides. The state names the one unsettled split by index and term. A replica whose log has that entry refuses the snapshot, marks the entry
committed and applies it. The majority that committed the split all have the entry, so they all keep the right half; any other replica may discard freely.

**Settling** needs no per-replica reports. The child's leader answers a ReadIndex only after a majority has acknowledged an entry, and only replicas with durable data can.

**The child's first append** reaches followers that have not applied the split yet. Rejecting it makes the Raft core ask for a snapshot, so a replica without data holds that append for up to 2 s.

**Leaving a joint configuration** first removed outgoing voters directly. Counterexample, found on paper: in {A,B,C} to {A,B,D}, A applies the exit and dies, and C is destroyed. B and D
have not seen the commit, still need a majority of the old voters, and cannot get one. Outgoing voters now become learners first.

**Corrupt hot tables** were to be repaired under a new replica ID. In a three-node cluster that means removing a voter before adding one. The log and votes of such a replica are intact,
so it keeps its ID, stops leading, and takes a snapshot at or after its applied index.
