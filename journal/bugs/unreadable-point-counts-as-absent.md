# An unreadable recovery point counted as absent

**Found by** a model-run check of object storage.

**How it showed.** GET bodies had one flipped bit at a fixed offset.
- During one cycle, this removed a range without a quorum from that point and all later ones. `recover range` then lost all its keys.
- During `recover cluster`, it selected the previous point without a warning, and the next cycle deleted the newest.

**Cause.** A few identical bad bodies counted as stored damage, and damage as "there is nothing here".

**Fix.** A cycle that cannot read the last manifest of a silent range fails, so the point that holds it stays the newest. Only an absent record leads to the earlier points, which are now searched, and whose entries keep their own `CompleteUntil`.
A summary is skipped as an unfinished PUT only if its point has no publication record, which a cycle stores after the system range has accepted the point.

**Rejected.** Falling back to an earlier point at once: later cycles copy from the newest, so one bad transfer would make the older content permanent.
Publishing without the range and keeping the old point: `recover range` uses the newest point.

**Cost.** If a point is really damaged while a range has no quorum, no point is stored until the range returns or the operator deletes the object that the error names.
Points of earlier releases have no publication record. For them, the client's comparison of the body with the object's checksum decides.

**Tests.** `TestUnreadablePointStillSuppliesSilentRange`, `TestPointWithEarlierManifestStatesItsAge` and `TestUnreadableSummarySelectsNoOlderPoint` in internal/tiering/gc.
