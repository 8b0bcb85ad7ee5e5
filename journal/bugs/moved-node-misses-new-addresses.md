# A moved node waited for the bucket although all other members ran

**Found by** a model-run check of moves, as regressions of [the wait](moved-node-starts-without-bucket.md).

**Symptom.** In a bucket outage, a moved node did not start if a member had moved or joined while it was stopped, and `--join` lacked that member. It also waited while the others ran `f6a8410`.

**Cause.** It counted the members that its peers named, but probed only `--join` and its own outdated records. And a comment claimed that earlier releases send `IsOwner`, which only `6dae8d5` does.

**Fix.** A second round probes the addresses that the peers name. Objections of both rounds count.

**Not changed.** Nodes of `f6a8410` and `911430a` do not report whether they have moved, so they may be stale copies, and trusting them would bring the loss back. They cannot run beside 0.4, so the known issue and the fallback to `IsOwner` were deleted.

**Tests.** `TestMovedNodeFindsNewAddressesOfPeersInOutage`. No test failed with a constant `IsSettled`; `TestMovedNodeAwaitsBucketWhilePeerIsUnsettled` does.
