# Commands exited with 3 instead of 2 against earlier nodes with TLS

**Found by** a model-run check of the upgrade.

**Symptom.** `backup create` and `restore` reported "permission denied" against nodes of `f6a8410`.

**Cause.** With TLS, a node denies a method that it lacks. Only the fenced commands recognized that.

**Fix.** The version check of backups and the first check of `recover span` do too.

**Test.** `TestDenialOfUnknownMethodIsInvalidArgument` in internal/operations/recovery.
