# `batch get` changed or dropped keys of its input

Found by a model-run check of the clients.

**Symptom.** A line of white space gave no result, and a key that starts with U+FEFF got the value of another key. The exit code was 0.

**Cause.** The tolerance for concatenated JSON files applied to lines of keys too.

**Fix.** A line of keys loses only its line ending, and the first one a byte-order mark. JSON and `--hex` stay tolerant.

**Cost.** Key files that each start with a byte-order mark can no longer be concatenated.

**Test.** `TestBatchGetKeepsKeysOfItsInput`.
