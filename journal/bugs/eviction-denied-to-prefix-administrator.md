# `range tier --evict` was denied to the administrator of the prefix

Found by a model-run check of security.

**Symptom.** With `admin` on `m/`, `range tier --start m/ --end m0 --evict` uploaded the data and then exited with 3.

**Cause.** `node.evict_span` is a node method, which has no routing key to authorize, so it required `admin` on all keys.

**Fix.** It is authorized by the span in its request, which one of the user's `admin` prefixes must cover. As with the upload, whole ranges that overlap the span are affected.

**Cost.** None; the method's request is decoded twice.

**Test.** `TestPrefixAdministratorEvictsOnlyItsPrefix`.
