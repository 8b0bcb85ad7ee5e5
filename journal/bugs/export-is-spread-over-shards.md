# A list of endpoints spread an export over the servers

**Found by** a model-run check of the flags.

**How it showed.** With two servers in `--s3-endpoint`, the one with `_manifest.json` had 9 of its 20 files.

**Cause.** The destination was opened like a backup's location, by name hash, which no other program knows.

**Fix.** The first server of the list takes the whole export.

**Rejected.** Refusing the list: `--direct` needs it for a sharded bucket, and could then write to no bucket. Another flag: the wrong default would remain.

**Cost.** One server takes all writes. `import run` needs that server alone to read the files.

**Test.** `TestExportCommand` in test/.
