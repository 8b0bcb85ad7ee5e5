# An old directory missed a late record of its move

**How it showed.** A new task changed the schedule of `TestFaultModelLimitOldDirectoriesServeWithoutBucket`. One of three old directories then refused all requests, but never exited or exported the writes that it had acknowledged in the outage.

**Cause.** A node listed its records once. The outage had begun before its moved copy stored the record of the move, and the old directory listed first when the bucket returned. Its two peers had already exited, so no leader told it either.

**A wrong fix.** The test first waited for all three records before the outage, which hid the race. That change is undone.

**Fix.** A node that has not moved, and does not know yet that its cluster owns the bucket, lists its records again every 10 s.

**Test.** `TestOldDirectoryFindsLateRecordOfItsMove`.
