# A cycle that missed a range cleared `objects_lost`

**Found by** a model's reading of the collector, and confirmed by a test.

**How it showed.** A range referenced a lost object, and did not answer the next cycle. That cycle ended the report, which returned only a `gc_interval` after the range did.

**Cause.** Each cycle replaced the findings, although it knows no reference of a silent range.

**Fix.** A cycle with unavailable spans does not lower the count.

**Test.** `TestCycleThatMissesRangeKeepsItsLostObjects`.

**Cost.** The report of a restored object lasts until a cycle reaches all ranges.
