# Keys expired early if a majority and the bucket shared a wrong clock

**Found by** a model-run review of the documented limits.

**Symptom.** All machines restart with a clock that is a year ahead, and the bucket's dates have the same error. A key with a duration of 20 s expires at once.

**Cause.** That start looks exactly like one after a shutdown of a year: disks, objects and all clock readings are equal, and monotonic clocks restart with the machines.
This entry first concluded that no fix exists, since the latest expiry demands the removal in one run and the earliest forbids it in the other. But only the earliest protects data, so the latest gave way.

**Fix.** The system state has a timeline: the time up to which a monotonic clock has counted, and the gaps by which the date ran ahead of it.
The system leader advances it every second, or once a minute without rules. Expiry uses no later time, and skips the gaps when it counts a duration back. `retention resume` removes the gaps.
Every replica of the system range measures from when it first saw the last record, so a failover or a lost quorum loses about a second. This needs cluster version 4.

| Option | Why not |
|---|---|
| One sum of all gaps | It would also delay the keys written after a gap, for good. The list holds 64; the oldest then moves forward to join the next, which only delays. |
| A node's uptime as the measured time | A node that has run for long with a wrong date would vouch for time that is already counted. |
| Pausing the rules after a long gap | It misses an error below its threshold, and fills the bucket until an operator acts. |
| Recording only while rules exist | A rule that is set after the wrong start would expire keys early. |
| The time in each ownership token | The token's interval does not follow the rules, and ownership would depend on retention. |

A date that goes back takes the timeline with it and removes the later gaps. Its correction is then a gap, which protects the keys written meanwhile.
The step back is not recorded while the system range has no quorum, so the timeline is also the earliest write time of an upload. The node's copy of it was tried first, but can be a `gc_interval` old, and keys expired that much early.
A node now reads it from the system range at its first upload, and again while a range's date is behind that answer plus the time since. Without an answer, the upload gets its write time later.

**Cost.** Keys expire later by the downtime until `retention resume`. One log entry a second in the system range while there are rules.

**Wrong guesses.** With one record a minute, three failovers lost 6.6 s, since a restarted node that leads again has measured nothing before its start.
With a first record after 1 s, a cluster that was killed right after its first upload had none, and the key still expired.

**Tests.** `TestWrongClockOfNodesAndBucketExpiresNothingEarly`, `TestUploadBehindTheTimelineExpiresNothingEarly`, `TestDowntimeCountsAfterResume`, `TestFailoverOfSystemRangeKeepsMeasuredTime`, `TestTimelineNeverOverstatesAnAge`.
