# At 10 Mbit/s, no full object was ever uploaded

Found by a model-run check of the bucket's faults.

**Symptom.** No byte of a backlog of 80 MiB was stored in 200 s, although the link needed 67 s.

**Cause.** An attempt got 1 s for each 2 MiB and its job one minute. Timeouts doubled only the part for latency, and each job started over.

**Fix.** If a large put times out and the bucket still answers a HEAD, the client doubles the transfer time of puts, up to 16 times as much. Uploads and compactions add that to their deadlines. A fast put resets it.

**Rejected.** Doubling after every timeout would leave a long attempt hanging at the end of an outage.

**Limit.** Links below about 1 Mbit/s still time out, and so can the read-back from a store that reports no checksums. Backups and overflow objects keep their fixed deadlines.

**Cost.** One HEAD after each such timeout. The first upload on a slow link takes a few attempts.

**Tests.** `TestLargePutsSucceedOnSlowLink` and `TestOutageGivesPutsNoExtraTime` in internal/platform/objstore. `TestKnownIssueVerySlowLinkUploadsNothing` shows the limit.
