# A node ignored a new authority while its pair was replaced

Found by a model-run check of the clients.

**Symptom.** Between the copies of a node's certificate and its key, users of the new authority were refused.

**Cause.** The CA file and the pair were accepted only as one set.

**Fix.** While the pair is unusable, the current CA file is used with the previous pair, if that is valid under it.

**Cost.** None.

**Test.** `TestNodeTrustsNewAuthorityWhileItsPairIsReplaced`.
