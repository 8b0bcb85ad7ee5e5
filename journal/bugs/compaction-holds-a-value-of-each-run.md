# A compaction held three copies of a large value for each input (fixed)

**Found by** a heap profile, after a model-run test had shown that 300 puts of 4 MiB exceed a limit of 128 MiB. The leader reached 167 MiB, of which the compaction's inputs took 49.

**Cause.** The iterator that counts a run's entries hid that the run is lazy, so the merge read a block of each of up to 16 runs. Each also kept the stored block, and read the next one ahead.

**Fix.** Runs with a table above 1 MiB are merged lazily, as in scans. A block above 1 MiB is neither read ahead nor kept. The same load then peaked at 132 MiB.

**Cost.** A compaction of large values waits for each GET. Not measured.

**Test.** `TestCompactionReadsLargeValuesOnlyWhenTheyAreNext`.
