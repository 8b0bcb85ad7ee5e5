# An older copy of a table file restored only some of its tables

**Symptom.** A model-run check copied `tables/` under load, let the load go on, emptied the files on all nodes and wrote the copies back. One of 12 quiet ranges stayed unavailable until a restart, although its table was intact in the copies.
A copy that took the name of a truncated file either was deleted or replaced the original, although each had tables that the other lacked. Release 0.5 had neither fault.

**Cause.** A file's damage was one offset, from which all tables counted as lost. That fitted files that never change, where the better source has all tables of the other.
Since flushes [overwrite dead extents](../table-extents.md), an older copy can lack any table, and the check stopped at the first.

**Fix.** A file has a set of lost tables. A restoration verifies each table in each source, and copies those that the chosen source lacks into it.
The name is chosen only if it lacks nothing that the link has, since another process may still be writing it.

Plain `cp` of an older copy over an intact file truncates it and destroys its newer tables under both names. No node can prevent that, so the manual's step now uses `cp --remove-destination`, which leaves the original under its link.

**Tests.** `TestOlderCopyRestoresEachTableThatItHas` and `TestOlderCopyIsMergedWithTheDamagedOriginal`.
