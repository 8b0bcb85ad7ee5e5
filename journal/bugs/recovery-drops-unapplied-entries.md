# `recover range` dropped the survivor's last restore or expiry

Found by a model-run check of recovery.

**Symptom.** After a restart, a survivor does not know that its last entry is committed. If that was a restore, the range was rebuilt empty; if an expiry, the keys returned.

**Cause.** The log's tail was carried over command by command, and only writes, range deletions and span recoveries had a case.

**Fix.** The rebuilt range takes the state after the whole tail, with its generation floors, so no command needs a case. That state can name collected objects only if the newest point is later.
The point is then the base, and gets only the generations that it lacks. A restore or span recovery in the tail takes its content from such a point.

**Also fixed,** each reproduced first: a span recovery replayed on a later point named collected objects; a span recovery that a later leader had replaced hid acknowledged writes;
hot copies revived keys that had expired before the point; and after a merge, a stale survivor overwrote newer values of the point, whose next generation was the minimum of both sides.

**Rejected.** Replaying `ExpireData` on the applied manifest: its floors also hide generations whose upload is in the tail. Checking that a tail's objects exist: they may only await `gc_grace`.

**Limit.** A replaced span recovery is recognized by the point's lower deletion number. After another range deletion in that range, it counts as committed, and its span takes the point's content.

**Cost.** A point's extent also holds the pending generations. Older points lack them, and keep the minimum.

**Tests.** `internal/operations/recovery/log_tail_test.go`. The simulator deleted all retention rules before its recoveries; it now keeps them, and finds a planted drop of the expiry within 25 seeds.
