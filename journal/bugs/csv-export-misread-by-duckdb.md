# DuckDB kept the quotes of a CSV export

**Found by** a model-run test after other projects' bug reports.

**How it showed.** If the first quoted field followed 30,000 rows, `read_csv` returned `"{""wh"":17}"` with its quotes. Without any quoted field, it returned `ok` for `'ok'`.

**Cause.** DuckDB detects the quote character from the first 20,480 rows.

**Fix.** The header is quoted, and so is each field with `'` or `#`, which readers can take for a quote or a comment. The manual names the options that keep DuckDB from guessing types and nulls, which no CSV file can prevent.

**Rejected.** Quoting every field: it breaks `cut` and `awk` on keys, and DuckDB still guesses the types.

**Cost.** The first line is `"key","value"`.

**Test.** `test_text_exports_keep_their_values` in python/tests/test_exports.py.
