# Nodes of release 0.3 skipped the checks of a recovery

**Symptom.** In a mixed cluster on real processes, `recover range` from a survivor of 0.3 revived a range-deleted key, without a stop or a warning.

**Cause.** The command took an unknown method for a passed check. So it also ignored that survivor's missing objects, and `recover span` and `recover cluster` checked none if they called a node of 0.3. Such a node also ignores `--uncertain-keys drop`, and forwards no choice.

**Fix.** Any upgraded node checks the objects. For a survivor of 0.3 that precedes the point, the whole span is uncertain, and each missing object counts. The command refuses a choice that such a node would ignore, and names the nodes to upgrade.
Refusing every recovery with a survivor of 0.3 was rejected, since one that has the point's epoch rarely needs a choice.

**Remainder.** A cycle whose upload fails appends two entries with one epoch. A survivor of 0.3 that has only the first is not asked about a deletion between them.

**Tests.** previous_release_test.go and choice_support_test.go in internal/operations/recovery.
