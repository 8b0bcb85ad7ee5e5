# Open imports made a range impossible to repair

Found by a model-run test, on real processes.

**Symptom.** The administrator of one prefix opened 6,000 imports with prefixes of 4,096 bytes. Their range never got a new replica, and `import status` failed.

**Cause.** Nothing limited the holds, so the range's state outgrew a snapshot offer.

**Fix.** [The records](../import-record.md) have a limit, of which one user gets an eighth. A range also limits its holds, in a begin, a load and a merge, since those can lack a record or outlive it.
A limit for each range alone was rejected: one user could use it up for all others in that range.

**Test.** `TestOpenImportsAreLimited` in internal/tiering, and `TestOneUserCannotUseUpTheLimitOfOpenImports` in internal/base/importmeta.

**Cost.** A user can keep about 400 imports open, and a cluster about 3,500.
