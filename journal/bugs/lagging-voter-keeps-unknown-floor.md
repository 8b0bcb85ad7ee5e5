# A rebooted voter that needed a snapshot voted for nobody

**Found by** a model-run check of the floors, on real processes. It was a regression of the fix in [leader-counts-earlier-boot.md](leader-counts-earlier-boot.md).

**How it showed.** One of five nodes was down, and another returned from a power loss, far behind. The leader failed while the snapshot was on its way. Three of five were up, but elected nobody.

**Cause.** An unknown floor ended only when the replica's own log had an entry of the leader's term. Only a leader could supply that.

**Fix.** The first append of a leader in the floor's term or later replaces the unknown position, even if the replica rejects the append.
The new position has the leader's term, so a log that reaches it has all that earlier leaders committed. Its index is the larger of the commit index and the append's previous index, which covers every acknowledgement of this replica that the leader counts.

**Rejected.** The commit index alone: a leader can hold an acknowledgement of an entry that it commits later. A heartbeat's commit index: it is limited to what the follower has.

**Cost.** None in speed or format. The position is not stored, so after a further restart the replica needs another append.

**Test.** `TestAppendResolvesUnknownFloor` in internal/replication/consensus.
