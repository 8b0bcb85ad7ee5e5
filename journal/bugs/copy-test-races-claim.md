# A test expected the token to stop a copy that a claim stopped first

**Found by** a run of all checks, once.

**How it showed.** `TestCopiesOfClusterStopAndLeaveOriginalIntact` failed, since one copy stopped and named a claim of its original instead of the token.

**Cause.** The test was wrong. The originals replace the token, and then store claims on the new one. A copy polls both, and may read the claim first. That claim was on token 6; other runs announce the takeover of token 2 or 3.

**Fix.** The test also accepts a claim on a later token than the announced one, and now checks in the bucket that the originals store none on that one.

**Review.** A model-run review found the product's behaviour right, and asked for that check of the bucket. It also noted that the test could now pass if only claims stopped the copies. On real processes, a deletion of the claims would race with the copies' listings. So `TestTokenAloneStopsCopies` in internal/cluster/ownership has that case in simulated time, on a bucket that stores no claim.
