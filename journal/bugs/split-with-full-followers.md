# A split made keys unreadable while followers had full disks

Found by a model-run check of disk faults.

**Symptom.** Another process filled the disks of two followers. Read load split the range, and the right half served nothing until space returned.

**Cause.** A replica applies a split only after a flush. The leader checked its own disk, and ignored the failures of the flush ahead.

**Fix.** The leader refuses a split unless a majority is alive and has space, by its reported state and by the flush ahead. A merge needs space on every member.

**Rejected.** A flush into overflow objects would make apply wait for the bucket (I5).

**Cost.** Such a split or merge fails with the disk limit error. A follower that has no space when the entry arrives still applies it only once space returns, and until then does not count for the child.

**Test.** `TestSplitIsRefusedWhileTheFollowersDisksAreFull`.
