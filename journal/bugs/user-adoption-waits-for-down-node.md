# With a node down, a restore took 2 s for each user, grant and token

Found by a model-run test on real processes: 126 s for 20 users, while the cluster refused requests.

**Cause.** Each change waited for every node to acknowledge it.

**Fix.** The changes are only committed. The end of the restore distributes the state, as it did before. It costs nothing.

**Test.** `TestAdoptionOfUsersDoesNotWaitForStoppedNodeAtEachChange`.
