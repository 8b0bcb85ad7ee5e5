# A read that reached outside its snapshot's prefix was clipped

**Found by** a model-run test of a utility's billing work.

**How it showed.** With a snapshot of `m/0042/`, `export --prefix m/` and `scan --start m/0041/ --end m/0044/` gave 10 of 30 rows and exited with 0. `feed read --prefix f` did the same on a feed of `f/`.

**Cause.** `ClipReadSpan`, which every reader of snapshots calls, refused only a disjoint span.

**Fix.** It replaces only absent bounds, and refuses any other bound outside the prefix. Refusing absent bounds too would break the scan of a whole snapshot and each of its later pages. A feed's reader must name a prefix that starts with the feed's.

**Test.** `TestSnapshotOfPrefixRefusesOtherKeys`, `TestFeedCommands`.

**Cost.** A program that relied on the clipping gets an error, and must omit the prefix. Go programs that were built with 0.4 still clip before they send.
