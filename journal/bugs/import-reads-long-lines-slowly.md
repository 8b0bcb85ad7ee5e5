# A long JSON line cost an import quadratic time

**Found by** a model-run test of limits.

**How it showed.** A JSON array of 40 MB on one line was refused after 10 s, with "token too long".

**Cause.** `bufio.Scanner` searched the whole line again after each read of 4 KiB.

**Fix.** CSV and JSON lines share a reader that searches each byte once, and names the limit.

**Cost.** None.

**Test.** `TestBadInputNamesLineAndCause` in internal/operations/importfile.
