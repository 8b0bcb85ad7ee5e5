# The rewrite of part of a joined table made its rebuild impossible

Found by a model-run check of tiering, which saw it once after an upgrade. It needs no upgrade.

**Symptom.** Two ranges merged, were compacted, split, and were compacted again. The table of one half was then deleted from the bucket, and `verify` answered "the hot copies have been evicted", although every replica had them.

**Cause.** A joined table has the lower side's `OldestGeneration`, and `RaisedGenerations` for the other side. `SetOldestGenerations` raised keys only above the first generation that it found in the inputs. In a clipped input that is already a raised one, so its keys fell back to the lower side's number, below their floor.

**Fix.** The list of generations always starts with the table's own.

**Wrong guess.** The upgrade, because the same runs also met joined tables of the earlier release, which have no `RaisedGenerations`. That limit remains.

**Cost.** One span in `RaisedGenerations` for such a table.

**Tests.** `TestRewrittenHalfOfJoinedTableIsRebuilt` in internal/tiering/retention, and `TestRewriteOfClippedReferenceKeepsRaisedGenerations` in internal/storage/manifest.
