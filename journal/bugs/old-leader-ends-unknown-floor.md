# A heartbeat of the old leader ended an unknown floor

**Found by** a model's reading of the floors, and shown in a simulated cluster only.

**How it showed.** One disk of five was restored to before a put in the child of a split, which only the paused leader and the earlier boot had. A Raft heartbeat of that leader reached the new boot, while the nodes' own heartbeats did not.
The leader then committed with a third node and died. The restored node voted for a log without the put, and a get returned the old value.

**Cause.** A leader ends an unknown floor because it knows this disk's position. That holds only once its node has checked this boot. A floor in a later term excludes older leaders,
but three floors have no such term: one that a split passes on, one of a child that no witness has, and one of a replica that missed a move.

**Fix.** While its floor is unknown, a replica ignores appends and heartbeats from a node that has not confirmed the disk. That node's record covers each acknowledgement that it counts, so the check retires a disk that lacks one.
An append that was held for a split is dropped when the floor becomes unknown.

**Rejected.** Raising the term of those floors: it forces an election without this replica's vote, which stops a range of three replicas with one down.

**Wrong guess.** The first test let all frames of the leader through. Its node's heartbeat then retired the restored node before any harm.

**Cost.** Such a replica follows a leader only after that node has saved its boot, which takes an exchange of heartbeats and one sync. One map lookup for each append or heartbeat.

**Test.** `TestHeartbeatOfLeaderWithoutBootRecordEndsNoFloor` in internal/server/node. No test covers the held append or the missed move.
