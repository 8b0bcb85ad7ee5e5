# A second `recover cluster` revived a token

Found by a model-run test on real processes.

**Symptom.** Cluster B recovered A, and had `gc_paused` before it stored a point. A token was revoked on B, and B was lost. The command refuses B and names A; after that recovery the token worked again.

**Cause.** The users came from A's point and stored state only.

**Fix.** The command also reads the stored states of A's successors, and takes the users of the last that has finished its recovery.

**Test.** `TestSecondRecoveryKeepsRevocationsOfSuccessorWithoutPoint`.
