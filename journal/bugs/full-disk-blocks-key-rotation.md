# A full disk blocked the rolling restart that replaces a revoked S3 key

Found by a model-run check of the operator's tools.

**Symptom.** On five nodes the bucket's key was revoked, and writes filled some disks. The runbook's `node wait-ready` then failed for ever, although only the restart could free those disks. `f6a8410` passed.

**Cause.** [A full minority fails the probes](probes-pass-with-a-full-disk.md), on the assumption that waiting ends it. With more nodes than replicas, a full node is a minority of some range.

**Fix.** Each node reports whether the bucket rejects its settings. A range with such a voter has no deficit from a full disk.

**Wrong guess.** Matching only the error codes of wrong credentials changed nothing on real processes: an upload begins with a HEAD, whose 403 has no code.

**Rejected.** Exempting every failure of the bucket: an outage ends without a restart, so the probes should still hold one back.

**Cost.** During such a restart, a range with one full and one stopped node refuses writes with `ErrDiskLimit`.

**Test.** `TestFullDiskDoesNotBlockTheRestartThatReplacesARevokedKey`.
