# The mirror example deleted keys outside its feed

Found by a model-run test on real processes, without a fault.

**Symptom.** With a feed of `m/` and no `-prefix`, the target lost its key `invoice/1`. The source's `customer/1` was copied once, and outlived its erasure.

**Cause.** An empty prefix meant all keys to the snapshot and the comparison, but the feed's keys to the reader.

**Fix.** The prefix defaults to the feed's, and one that does not start with it is refused.

**Test.** `TestMirrorExampleFollowsThroughKills` now omits the flag, and checks a key of each cluster outside the feed.
