# Import dropped the repeated hour of local times

**Found by** a model-run test with public meter exports.

**How it showed.** A day of 25 hours at a constant 100 Wh was stored as 2,400 Wh, with exit code 0. With different values in the repeated hour, the whole file was refused. No option named a zone.

**Cause.** The `time` filter took a time without an offset for UTC, so two readings got one key, and the sorter counted equal rows once without a word.

**Fix.** `--time-zone` converts local times, and the order of each series decides the repeated hour. Without a zone, two rows with one templated key are refused if the key holds an hour that some zone repeats. That also covers keys built without `time`, copies in two files, and `--duplicates first` or `last`. All other repeats are counted in the summary. See [the design](../import-meter-files.md).

**Cost.** True copies of rows at about 36 hours of a year need `--time-zone UTC`. Keys that a file supplies whole, in its column `key`, are only counted.

**Tests.** `TestRepeatedHourWithoutAZoneIsNotDropped` and `TestOrderOfRowsDecidesTheRepeatedHour` in internal/operations/importfile, and `TestYearOfLocalReadingsBillsToTheExactTotal` in test.
