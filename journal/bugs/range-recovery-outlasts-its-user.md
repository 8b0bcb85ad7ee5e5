# `recover range` rebuilt a range after its user's revocation

**Found by** a model's reading of the recovery's methods, and confirmed by a test.

**How it showed.** The user was deleted while a survivor read from a slow bucket. The command failed at its next call, but the range had been rebuilt.

**Cause.** A node method had no access to its caller, so it was authorized only on arrival.

**Fix.** The four node methods that change something check again before they install a range or a system state, or fence another cluster. A fence that a lost majority gets first may stay, as after a crash of the command.

**Test.** `TestRangeRecoveryEndsWithItsUsersRights`, for the installation of a user range.

**Cost.** None.
