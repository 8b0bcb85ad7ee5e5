# A failed restore left its settings and boundaries

**Symptom.** A backup had a corrupt object of the right size. `restore --with-settings` reported the damage and returned the empty cluster to service, with the backup's settings and all its boundaries as manual ones.

**Cause.** Only the copy reads the objects, and it came after both changes. The calls were routed by key, so the splits were needed to spread them over the nodes.

**Fix.** The copy comes first, and addresses the nodes in turn. A node that fails or becomes unreachable gets no further object, and its call is routed by key.

| Option | Verdict, by reasoning |
|---|---|
| Verify all objects before the restore | It reads the backup twice, through one machine, and an object can still change. |
| Undo the changes | It needs a stored record of the old settings for a continued restore, and a merge for each boundary. |
| Copy first, routed by key | One node would copy everything. |

**Cost.** Nodes of 0.3 lack the node methods, so with only those, one node copies all objects. The rate was not measured again.

**Tests.** damaged_restore_test.go in internal/operations/backup.
