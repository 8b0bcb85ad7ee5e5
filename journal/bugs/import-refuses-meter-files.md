# Import refused real meter files

**Found by** a model-run test with public meter exports. Each refusal was explicit, and nothing was misread.

**How it showed.** Exports with a repeated column name, without a header, or in NEM12 were refused, as were `01:00:00 PM`, `24:00` and Unix seconds.

**Cause.** The reader knew one shape of a table, and the `time` filter only the layouts that it passed to Go's `time.Parse`.

**Fix.** Columns have positions, NEM12 is a format, and times have their own parser. See [the design](../import-meter-files.md).

**Tests.** `TestTablesOfAnyShapeGiveTheirRows` and `TestNEM12GivesOneRowForEachInterval` in internal/operations/importfile, and `TestTimeFilterTakesTheSpellingsOfExports` in internal/base/rowtemplate.
