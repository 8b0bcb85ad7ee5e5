# Import stored wrong numbers from Parquet files, and refused valid ones

**Found by** model-run tests with files of DuckDB and Spark, and by reading.

**How it showed.** An INTEGER column that DuckDB wrote with `PARQUET_VERSION v2`, with one value of -2147483648, gave 39 wrong numbers of 40 and exit code 0. A column whose annotation did not fit its physical type was decoded as the annotation's type.
Spark's LZ4, and a metadata key without a value, were refused.

**Cause.** DuckDB gives the deltas of 32-bit numbers up to 33 bits, and parquet-go unpacked those as 32-bit numbers. Its page reader also fills missing dictionary indexes with zeros.

**Fix.** Import reads the pages itself, and checks each count against the row group. Deltas are decoded with 64 bits, whose low half is right for every writer. An annotation must fit its physical type, and an integer its width.
parquet-go 0.33.1, which has LZ4 and optional metadata values, still supplies the footer, the codecs and the plain encodings.
On 1,415 columns from pyarrow, DuckDB and the library's test files, the results equal those of 0.4 except where that was wrong or refused. The integers and strings equal the written values, or what pyarrow reads.

**Rejected.** Refusing 33-bit deltas, as pyarrow does: finding them takes the same page reader. Replacing the library's decoder: it forbids that. parquet-go 0.34: it has the same bug, and would change the compressor of the stored tables.

**Cost.** Parsing three columns takes about 290 instead of 210 ns a row. Pages with the obsolete BIT_PACKED levels are refused.

**Tests.** `TestDuckDBIntegersWithWideDeltasAreExact`, `TestParquetIsDecodedExactlyOrRefused`, `TestParquetEncodingsPreserveValues` and `FuzzDecodeValues` in internal/operations/importfile.
