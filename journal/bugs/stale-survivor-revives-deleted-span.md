# `recover range` revived keys whose range deletion the point held

**Found by** a model-run check of recovery.

**Symptom.** A node stopped with hot writes. A range deletion removed them, and a point was stored. Rebuilt from that node, the range had those keys again.

**Cause.** A range deletion seals no generation, so the survivor's writes counted as ones that the point lacks. Their table was numbered after all of the point's deletions.

**Fix.** If the survivor is older than the point, the point's deletions with a number above the survivor's last one filter its hot writes.

**Remainder.** A manifest drops a deletion that no table needs, and records none that overlaps only hot data. The point then has no record of it, and it is lost like any deletion that the survivor has not received.
`range tier` before `gc run` avoids that, and cycles now [do so themselves](pruned-range-deletion-is-lost.md).

**Candidate fixes**, from reading the code. The first was built later, and rejected. Both change the replicated state, so they need a flag in `DeleteRange` that the entries of `f6a8410` lack.

- Keep each deletion until its generation is uploaded. Deletions of only hot data then count towards `deletion.MaxEncodedBytes` until an upload, so a bucket outage would refuse them sooner. `findDueUploads` skips a range without backlog or pending pairs, which would then never prune its map.
- Seal a generation at the deletion. A pending pair already makes the manifest record and keep a deletion, so this has the same cost in an outage. A seal per deletion makes `Pending` unbounded there, and `applyCommitUpload` prunes even while later pairs are pending.

**The same mistake elsewhere**, also from reading only.

- `recover cluster` and `recover span` add no hot writes to a point. Only `serveExtractPiece` does.
- Expiry, suspected: a point has no `GenerationFloors`. Expired generations are uploaded, so `chooseSources` omits them, except if a table of the point is damaged. The survivor's hot copies may then revive expired keys. It [did](stale-survivor-revives-expired-keys.md).
- A missed `recover span`, suspected: its deletion is pruned in the same way, and `laterDeletions` ignores the point's `RecoveredSpans`, which is never pruned. It [showed](stale-survivor-undoes-span-recovery.md) too.
- Splits and merges keep each key's deletion numbers, and the last number never falls, so a missed deletion has a number above the survivor's last. A merge makes both open generations pending, which `splitAtPairs` handles.

**Test.** `TestRangeDeletionOfThePointHidesWritesOfStaleSurvivor` in internal/operations/recovery.
