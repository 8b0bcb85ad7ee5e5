# `import begin` seemed to protect every later run

Found by a model-run test, on real processes.

**Symptom.** After `import begin`, an erasure and one run, a second run was refused. The flag that the error suggested revived the erased customer.

**Cause.** A successful run ends its import, but the manual said that deletions are remembered "from then on". The flag also applied if the import was open when a command started, and ended while it read its files.

**Fix.** The manual, `import begin` and the run's output say that a run ends the import. The refusal says how to import safely, and that the flag revives erased keys. A run that finds its import open drops the flag before it reads a file.
Keeping the import open was rejected: nothing under its prefix would expire.

**Test.** `TestSecondRunIsRefusedWithSafeAdvice` in internal/tiering; test/import_test.go checks the output.

**Cost.** None.
