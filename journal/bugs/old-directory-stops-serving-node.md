# An old directory stopped the moved node that was serving

Found by a model-run check of [the poll of the former address](old-directories-serve-during-takeover.md), which had caused it.

**Symptom.** All nodes had restarted in an outage of the bucket, and one was then moved and served writes. Its old directory started by accident and retired, and the moved node exited as a copy.

**Cause.** The poll ended only once the cluster had stored a token. A single moved node needs no takeover, and serves without one.

**Fix.** The poll ends with the node's first lease, and the location record then drops the former address, so that a restart does not resume it.
From then on, the disk confirmation keeps the old directory out.

**Cost.** At most one more checkpoint record for each move.

**Test.** `TestMovedNodeThatHasServedIgnoresItsOldDirectory`.
