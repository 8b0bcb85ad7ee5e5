# The snapshot of a cold leader erased the last hot copies

**Found by** a model-run test, on real processes.

**How it showed.** A node missed a range deletion while a replacement was still cold, and the third node died. The replacement led and sent a complete snapshot, so no running replica had a hot copy. Recent reads failed in a bucket outage, and a lost object could not be rebuilt.

**Cause.** Only an incremental snapshot kept the receiver's tables, and a range deletion rules that out.

**Fix.** The receiver of any snapshot keeps its tables of the generations that the snapshot lacks, if it has sealed them. It adds the range deletions that the manifest has gained, and rewrites the received tables without the sender's, whose numbers it cannot share.
The manifest drops a deletion once no table needs it, and numbers none that overlaps no table. A key is therefore kept only if the same table still covers it, a known deletion hides it, or the purges show that nothing was deleted there. Other spans count as evicted.

**Wrong guess.** The first version hid the keys that the manifest no longer covered, and compared the uncertain spans with the bucket. Reads were right, but 2 of 350 seeds failed, since `verify` compares each generation's writes, superseded ones too.

**Tests.** `TestSnapshotOfColdLeaderKeepsHotCopies`, and the planted bug "the tables that a snapshot keeps miss range deletions".

**Cost.** Such a receiver may flush once, and writes the received tables that have deleted keys twice.
