# `backup expire` hid a listed backup whose confirmation was lost

Found by a model-run check of the fix that lets readers accept a marker instead of a confirmation.

**Symptom.** Of two listed backups, the earlier had lost its file in `confirmed/`. `backup expire --keep 2` deleted no backup, but that one was then unlisted and refused.

**Cause.** The expiry kept its objects, but removed its marker like that of a backup in progress.

**Fix.** An unconfirmed backup whose catalog is readable and would be kept also keeps its marker, unless the command cancels unfinished backups. That marker holds back no deletion, since the catalog names its objects.

**Cost.** None.

**Test.** `TestExpiryKeepsABackupWithoutConfirmationListed`.
