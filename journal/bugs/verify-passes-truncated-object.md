# `verify` passed a truncated object that `backup create` refused

Found by a model-run check of the operator's tools.

**Symptom.** An object lost its last byte. `verify` exited with 0, while `backup create` failed and advised `verify`.

**Cause.** `verify` read only the referenced tables, and the byte was in the object's directory.

**Fix.** `verify` also reads the object's last byte, and repairs the reference from hot copies if that is missing.

**Rejected.** Checking it in `tiering.CheckReference` would make `recover range` distrust readable tables.

**Cost.** One more request of one byte for each reference.

**Test.** `TestObjectThatIsTruncatedAfterItsTablesIsRepaired`.
