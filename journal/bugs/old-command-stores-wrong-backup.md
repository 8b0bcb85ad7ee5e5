# An old `backup create` stored a wrong backup of an upgraded cluster

Found by a model-run check of upgrades.

**Symptom.** The command of `bc0087f` exited with 0. Its backup revived range-deleted keys, or could not be restored.

**Cause.** The old decoder dropped the manifest fields that it did not know, and no request named the command's version.

**Fix.** The methods that return manifests or begin a restore take the caller's cluster version, and refuse any other. The new commands first call `backup.check_version`, which old nodes lack.

**Rejected.** Raising `version.Client` would also refuse every application's client.

**Cost.** `backup create`, `restore`, `recover cluster` and the search for an object's holders need the nodes' release. That refuses `f6a8410` too, whose requests look like those of `bc0087f`.

**Test.** `TestCommandOfEarlierReleaseIsRefused`.
