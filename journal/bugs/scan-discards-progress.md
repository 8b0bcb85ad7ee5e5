# A scan that timed out discarded its progress

Found by model-run checks of storage and of request histories.

**Symptom.** After 639 prefix deletions in cold data, a scan for the next key timed out at every attempt. On a slow bucket, a gRPC `Scan` of 100 small ranges failed after 30 s without an entry.

**Cause.** A range's page could end early only at an entry, and the iterator skipped any number of deleted blocks between two entries. Each retry began at the same key.
The gRPC handler joined the pages of many ranges, and dropped all of them at its deadline.

**Fix.** A late page also ends at the bound before a block: after its last entry, or, if it has none, at that bound, provided that it is past the page's start.
The gRPC handler ends a page with entries after half of the call's time. At its deadline it returns an empty page with a resume key, if it has advanced.

**Rejected.** Treating the bound as the page's last key would skip the unread entry at that key. A bound can also equal a key that a newer table has supplied, so a page with entries never resumes at one.

**Cost.** A gRPC page can be empty although more entries follow.

**Tests.** `TestColdScanPassesManyDeletedPrefixes` in internal/replication/multiraft, and `TestScanReturnsItsProgressWhenARangeIsSlow` in internal/server.
