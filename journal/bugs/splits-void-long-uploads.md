# Frequent splits and merges voided every upload of a large range

**Found by** a model-run test, on real processes.

**How it showed.** With a split every 0.9 s and 90,000 puts/s, no upload committed for 50 s, and writes stopped at the disk limit although the bucket was healthy.

**Cause.** A boundary change refuses the upload in progress. The range then held further changes for 2 s, but the retry includes all later writes and took longer. The other half of a split got no hold at all.

**Fix.** The uploader remembers refused pairs. An upload that includes one, in whichever range, holds that range's splits and merges until it ends, except while the bucket fails (I5). A node at its disk limit also gives uploads their largest share, since shared tables can fill it with a small backlog.

**Rejected.** Committing the clipped run after a split. A commit prunes range deletions on the assumption that every other upload in progress will be refused.

**Test.** `TestLongUploadCommitsUnderConstantSplitsAndMerges`.

**Cost.** A split or merge that follows a refused upload waits for the whole retry. Such a series still voids about half of the uploads.
