# No snapshot completed over a slow link

Found by a model-run check of ranges.

**Symptom.** At 20 Mbit/s, a returning follower received 483 MiB for 72 MiB of data and installed nothing.

**Cause.** All incoming snapshots requested 1 MiB at once. The chunks queued on the link until they, or the peer, timed out, and each failure restarted a snapshot.

**Fix.** A node fetches four chunks at once, besides those of required, system and overflow snapshots. A chunk starts at 64 KiB, doubles after less than 200 ms and halves after more than 400 ms, [not counting the round trip](snapshot-chunks-stay-small-at-a-distance.md). A sender continues through a suspicion of up to 3 s, unless the snapshot is required.

**Rejected.** Refusing a third offer would make its sender rebuild the offer several times a second.

**Cost.** A large snapshot takes four more round trips. A failed snapshot still restarts at its first byte.

**Test.** `TestSnapshotsCompleteOverASlowLink`.
