# `recover range` adopted objects that a cycle was about to delete

**Found by** reading the code in a model-run check of the operator's commands, and then by a test. It was not shown on real processes.

**Symptom.** A cycle committed its epoch twice in a range, around a compaction, and the survivor had only the first entry. The rebuilt range named the compaction's inputs. The cycle deleted them after `gc_grace`, and reads failed.

**Cause.** A survivor with the point's epoch counted as current if its objects existed.

**Fix.** After the point's entry, a range cannot gain an object from before the previous epoch. A survivor that names one which the point lacks is therefore older than the point, and is treated so.

**Left to [a later fix](recovery-adopts-garbage-of-generation-0.md).** Tables of generation 0 prove nothing, since `recover span` adds those with any epoch. With a damaged table in the point, an older survivor's own objects are still used if they exist, since the alternative is that table.

**Test.** `TestRecoveredRangeNamesNoObjectThatAwaitsDeletion` in internal/operations/recovery.
