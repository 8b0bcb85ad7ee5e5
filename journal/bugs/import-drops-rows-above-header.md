# Import dropped the rows above a CSV header

**Found by** a model-run test of a utility's billing.

**How it showed.** `sort -u` put the header below 48 rows. The import stored none, and exited with 0.

**Cause.** Up to 49 lines above the header counted as titles, whatever they held.

**Fix.** Once the header is found, each line above it is parsed as a row, with the templates and the prefix. A valid one is an error that names it.
A repeated header is now also recognized in another letter case or order of columns; under templates without a checking filter it had become a row.

**Rejected.** Importing those lines: a title would become a key. Printing their count: the exit code would still be 0.

**Cost.** A title with as many fields as the header, as in `Readings;;`, is refused if no filter and no prefix rejects it.

**Test.** `TestBadInputNamesLineAndCause` in internal/operations/importfile.
