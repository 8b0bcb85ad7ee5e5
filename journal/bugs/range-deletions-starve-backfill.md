# Range deletions kept a replica cold for ever

**Found by** a model-run test, on real processes.

**How it showed.** With one range deletion every 2 s, a replacement node was still cold after 102 s. It had copied 373 MiB for a range of 32 MiB, and installed nothing.

**Cause.** The receiver discarded a finished copy if a range deletion had followed the offer, and the sender refused if one had followed its trim.

**Fix.** All writes that a replica lacks precede its request. The sender removes the keys of the deletions up to the request. The receiver prunes no later deletion during the copy, and gives the tables the number that it had at the request. A request of release 0.4 still gets tables without any deleted key.

**Rejected.** Pruning nothing while a replica is cold: without a live source, its map would grow until range deletions are refused.

**Tests.** `TestBackfillEndsDespiteFrequentRangeDeletions`, and the planted bug "a backfill ignores the range deletions during its copy".

**Cost.** None.
