# `recover span` left a pin on nodes of the earlier release

Found by model-run checks of the upgrade and of the clients.

**Symptom.** The new command failed against nodes of `f6a8410`, but its point stayed pinned until `recover abort`, also after the upgrade.

**Cause.** Those nodes accept the pin and refuse the following check. Only a check that found damage released the pin.

**Fix.** A check that is refused as invalid or denied releases it too, since nothing was loaded.

**Cost.** None.

**Test.** `TestRefusedCheckOfSpanRecoveryLeavesNoPin`.

The same check found that the runbook's way back from an upgrade failed once the location held a backup of the new format. It now names the backup.
