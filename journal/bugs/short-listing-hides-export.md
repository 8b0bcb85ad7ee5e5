# A short listing let one export overwrite another, or left it without a manifest

**Found by** a model-run test with a proxy that omits objects from listings.

**How it showed.** Both parts exited with 0, and no manifest was stored. An export of another snapshot replaced a complete one.

**Cause.** The claim of the destination, and the search for the other parts' records, each trusted a listing.

**Fix.** A conditional PUT of `_progress/claim` gives the destination to one plan. The manifest of an export without that record is looked up by name. So are all records and files before the manifest is written, and an absence takes six HEADs. A listing now only saves work, or adds a refusal.

**Cost.** The last part sends two HEADs for each partition of one file, 64 at a time. The others stop at the first absent record.

**Tests.** `TestShortListingsHideNoPartAndNoOtherExport` and `TestTruncatedClaimIsReplaced` in internal/operations/export.
