# `Writer.Put` stayed blocked below its limit

Found by a model-run check of the clients.

**Symptom.** With most pending writes on a range without a majority, a put for a healthy range blocked for the whole timeout.

**Cause.** A blocked caller woke only after 1/64 of the pending writes had finished.

**Fix.** It also wakes 5 ms after the first result.

**Cost.** One timer for each wait.

**Test.** `TestWriterContinuesBelowItsLimit`.
