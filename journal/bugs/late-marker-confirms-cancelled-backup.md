# A late write of its marker confirmed a cancelled backup

**Found by** a model-run check of the operator's commands, on real processes.

**Symptom.** The marker's first PUT failed, and took effect after an expiry had removed the marker. The backup exited with 0, and the expiry deleted its object.

**Cause.** A present marker counted as proof that none had been removed.

**Fix.** After its summary, a backup also reads the lists of objects to delete, and then checks its objects again.

**Cost.** Two more listings. A backup also fails if an expiry that overlapped its start has stalled with a list that names one of its objects.

**Test.** `TestLateMarkerDoesNotConfirmCancelledBackup` in internal/operations/backup.
