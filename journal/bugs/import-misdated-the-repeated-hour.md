# Import misdated rows of the repeated hour

**Found by** a model-run check, from reading. Release 0.5 has no time zones.

**How it showed.** The command ended with exit code 0 in each case.

1. The two readings of an hourly series changed places if the file had the newest row first and no row at 03:00, as with readings at half past or a gap. In an unordered file they did so half of the time.
2. A file with the hour once and a copied row, such as `2:00 2:15 2:15 2:30 2:45`, got an extra reading, and its later rows moved by an hour.
3. `--duplicates last` kept a row of the repeated hour instead of a later row of the same file, as with one key for each day, or a correction with an offset.
4. Two equal readings still became one if the key had a year of two digits, the name of a month, or a converted date before an unconverted hour.

**Cause.** Only the rows inside the hour decided, and two rows of one time show no direction, so ascending was assumed. Any step back counted as the clock's, even if it implied a gap of an hour. Deferred rows reached the sorter after all others. The search for local times in keys knew only years of four digits.

**Fix.**

1. The rows of the same day, up to three hours from the repeated hour, are deferred too. They give the direction, and must be in order. Other days do not count, since portals list days from the newest and times from the oldest. Two different rows without a direction are invalid.
2. A step back after a gap is invalid if it repeats the last time, or copies an earlier row. Pairs are invalid if another time inside the hour is single.
3. With `--duplicates first` or `last`, all rows from the first deferred one on are sorted back into the order of their file.
4. `MayHoldRepeatedHour` knows those spellings.

A direction for the whole file would need no further deferred rows, but files that are joined from several sources have none.

**Result.** Of 6,000 generated series in four zones, with gaps, copies and any order, 462 had a misdated row before, and 1 after: a shuffled one whose rows near the hour happened to be in order. No complete and ordered series is refused.

**Cost.** Up to seven hours of that night take the path through the temporary file, instead of one. A dry run of 2,000,000 rows of only that day took 5.2 s of CPU time instead of 3.3 s, and 6.7 s instead of 3.9 s with `--duplicates last` (one run each, on a busy machine). An hourly series that has the hour once and a copy of that row cannot be told from a complete one.

**Tests.** `TestOrderOfRowsDecidesTheRepeatedHour`, `TestCopiesOfRowsAreNoSecondOccurrence`, `TestDuplicatesKeepTheOrderOfTheFileAcrossARepeatedHour` and `TestRepeatedHourWithoutAZoneIsNotDropped` in internal/operations/importfile, and `TestRepeatedHoursAreFoundInKeys` in internal/base/rowtemplate.
