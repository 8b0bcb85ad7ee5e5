# Without an owner record, the fence retired a majority that had acknowledged writes

**Symptom.** `<cluster ID>/owner` was deleted, and the lost system majority returned out of the survivor's reach just before `recover range` stored its fence. It acknowledged a write, and the command succeeded.

**Cause.** The record is absent from a return to snapshots until the first token. Its absence was the only evidence that the newest recovery points are abandoned, and that retention must pause. So the fence created no record, and nothing ordered it against a leader that created one. A restarted node also stored no claim, and served for 6 s before the first token.

**Fix.** An absent record counts as token 0 in the [existing protocol](majority-returns-before-fence.md).

- Nodes claim token 0 before their first lease, unless the bucket lacks their label, and obey its announcement.
- The command announces token 0, compares the claims, and creates the fence as the record by a conditional put.
- That record has `IsUnowned`, which every reader of the absence now checks. The next token replaces it, so no cleanup can be late or interrupted.
- A truncated put would lose the flag, so `fence-unowned` precedes it. That object counts only beside a damaged record without a backup, or a successor.

| Option | Result, by reasoning |
|---|---|
| Refuse while the record is absent | Only a system majority creates it. Snapshots of a minority could never be recovered, and `recover cluster` lacks their writes that were not uploaded. |
| Announce token 0 | No token ends that announcement, and a leader's put does not read it. |
| Read the record again after the fence | It detects the loss, but the fence has retired the nodes. |
| Create the fence as the record, by a conditional put | It misses a restarted majority, which has no claims, and erases the evidence. |
| Create a record without a token, and delete it after the fence | After a refusal or a crash, the record remains. The next takeover then keeps the abandoned points and does not pause retention, which is a new loss. |
| Store `fence-unowned` and a record without a token before the watch, and delete the marker before the first token | A delayed put of the marker would make a later restart abandon valid points, and a dry run could not count towards the watch. |

Each of the second and fourth options fails alone; the fix is both, with claims and the flag.

**Cost.** `takeover-0` stays. After such a recovery, a later return to snapshots serves only from its first token, 6 s after the start.

**Before finalization** the record stays absent, since a leader of 0.3 ignores the flag, and nodes of 0.3 claim no absent record.

**Tests.** internal/operations/recovery/absent_record_test.go.
