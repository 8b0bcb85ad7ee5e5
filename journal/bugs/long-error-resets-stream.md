# A long error message made a refusal look unknown

**Found by** a model-run check of the libraries' limits.

**How it showed.** Python's `delete_range` with reversed binary bounds of 2 KB raised `OutcomeUnknownError`.

**Cause.** The message quoted both keys, and travels twice in the trailers, which exceeded the client's 8 KiB.

**Fix.** The message of every call, stream and batch result keeps its first and last 512 bytes.

**Cost.** None.

**Test.** `TestRefusalOfLongKeysFitsTheHeadersOfClients` in internal/server.
