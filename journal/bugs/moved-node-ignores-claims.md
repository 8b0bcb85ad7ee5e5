# A moved node ignored the claims of its old directory

Found by a model-run check of [the claims](old-minority-serves-before-announcement.md).

**Symptom.** The old directories of nodes 4 and 5 stored claims and acknowledged a write. Their copies then joined nodes 1 to 3, which had stayed or had taken over before, and returned the old value.

**Cause.** Only a takeover read claims.

**Fix.** A moved directory lists its own node's claims before it contacts a peer, and twice a second until its first lease. One that it has not counted makes it a stale copy.
No peer has then recorded it, so a new copy is accepted. The directory counts the claim when it writes `STALE_COPY`, so that deleting the file stays the only step that gives up the writes.

**First attempt.** The listings alone. Old directories on another network that started with their copies stored their claims after the copies' first lease, and both sides served for some seconds.
So the copy stores a marker before its last listing, and an original lists markers after its claim. A later lease from the owner voids a marker, so an abandoned copy has no lasting effect.

**No fix for the rest.** A single node must be able to move during an outage, since a container gets a new address at each restart. It then cannot tell whether its old directory has served. That argument was too wide, and the rest [is fixed](moved-node-starts-without-bucket.md).

**Cost.** The start of a moved node takes four requests and leaves one object, or takes 2 s in an outage. A restart without the system range takes two more listings, and gets no lease if a copy has started since the node's last lease from an owner. A restored snapshot at a new location can be refused as a stale copy before it retires.

**Tests.** `TestCopiesOfNodesThatServedWithoutSystemRangeAreStale`, `TestOriginalsThatStartWithTheirCopiesLoseNoWrite`, `TestVoidCopyMarkersAllowLeasesFromBucket`.
