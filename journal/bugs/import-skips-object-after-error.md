# An import skipped an object after a read error

**Found by** a model-run test that replaced an object while it was read.

**How it showed.** "Imported 100 rows" of 200, and exit code 0.

**Cause.** The test for gzip discarded the error of `Peek`, `bufio.Reader` reports an error once, and the object's reader had already advanced. The next read gave the end of an empty file.
Other places took an error that only wraps `io.EOF`, such as that of a closed connection, for the end.

**Fix.** Every input is read through `failureKeeper`, which repeats its first error, and `ReadRows` returns that error even if a parser reports the end. Only `io.EOF` itself ends a file.

**Cost.** None.

**Tests.** `TestReadErrorAtAnyOffsetFailsTheFile` and `TestReplacedObjectIsNotTakenForAnEmptyFile` in internal/operations/importfile.
