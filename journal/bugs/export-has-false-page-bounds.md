# Parquet exports had false page bounds

**Found by** a model-run check of the libraries' behaviour, with Spark.

**How it showed.** Spark counted 0 of 10 rows for a filter on `value`. The page index gave each page the minimum and maximum `""`.

**Cause.** With `SkipPageBounds`, parquet-go 0.32.1 still wrote an index, of empty bounds. The tests read exports only with that library, and without filters.

**Fix.** parquet-go 0.33.1 writes no index for such a column. `key` keeps its index.

**Rejected.** True bounds for `value`: they select little, and the library puts whole values of up to 4 MiB into the footer.

**Cost.** None. Exports of 0.4 stay wrong for such filters.

**Tests.** `TestParquetIndexBoundsItsRows` in internal/base/rowformat compares every index and statistic with the rows. python/tests/test_exports.py filters exports with pyarrow and DuckDB.
