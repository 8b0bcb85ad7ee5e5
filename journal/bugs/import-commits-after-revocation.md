# A deleted user's import committed its rows

Found by a model-run test of rights, on real processes.

**Symptom.** `import run` waited for the bucket. `user delete` returned, and a later scan of the prefix was empty. Once the bucket was back, all 1,000 rows appeared.

**Cause.** Only writes carried the credentials with which a leader checks the rights again. `import.load_rows` was checked on arrival, and then waited for a slot and for its upload.

**Fix.** Every range method of a user carries them, also through a relaying node. The leader checks them before it runs the handler, and `CommitForCaller` checks them under the lock with which it logs the command.
A check in the handler, just before the proposal, was rejected: a pause between the two lets a later write overtake it.

**Test.** `TestImportOfDeletedUserCommitsNoRow` in internal/tiering, and `TestRangeMethodCarriesItsUsersAuthorization` in internal/server/auth.

**Cost.** A new kind byte in the client protocol, which a relay sends only to a node that offers it.
