# Parquet exports ignored a small --file-size

**Found by** two model-run tests.

**How it showed.** `--file-size 1MiB` gave a file of 33 MB.

**Cause.** The export measured its output, which grew only with each row group of 32 MiB. Text files had the same error of 64 KiB, from their buffer.

**Fix.** The writer knows the target size. A row group ends once its rows could fill the file uncompressed, but has at least an eighth of the target, so a file exceeds that by about an eighth at most.

**Cost.** The last row groups of a file are smaller.

**Test.** `TestFilesEndSoonAfterTheirTargetSize` in internal/base/rowformat.
