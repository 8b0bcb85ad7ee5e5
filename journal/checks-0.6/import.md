# Check of import, prefix filters and clients

A model that had not written the code read it, and then ran these trials.

| Subject | Trial | Result |
|---|---|---|
| Repeated hour | 6,000 generated series in four zones, with gaps, copies and any order, whose values hold their instants; 10 directed files | [Four faults](../bugs/import-misdated-the-repeated-hour.md), fixed |
| Header guess | Directed files with columns by position | [One fault](../bugs/import-took-a-first-row-for-the-header.md), fixed |
| File variants | 51 variants of one file, with columns by position | 27 gave the expected rows and 24 were refused; none was misread |
| Summary | 24 runs with `--keep-open` on three nodes, of 100 to 60,000 rows, with splits during each run, and puts, deletions, range deletions and evictions between them | All counts and rows equal a model's |
| `import finish` | It ended the import while another run still read its file. Keys were deleted and compacted, and both runs were repeated. | Each later run was refused; no key returned |
| Prefix filters | 800 hot and cold tables with mixed delimiters, late keys and odd keys; each key's filter, and 479,150 scans in both directions. Reverse scans of keys with `:` after splits and a compaction. | No key was hidden |
| Lending of the block cache | Scans and gets of 175 MB on a node with a disk limit of 256 MiB | Both caches together stayed at 27 MiB or less, by `du`, and puts succeeded |
| `ingest.py` | Two processes over TLS, with 12,000 late, repeated and corrected reports | Each value is stored once, and each state is the newest |
| `examples/mirror` | TLS, with a certificate at the source and a token at the target | 3,627 equal rows |
| gRPC scans | `omit_key_prefixes` with and without `compress`, in both directions, with three limits, across two ranges | Equal to a plain scan |

The changes of `reader_test.go` and `TestImportCommands` are as strict as before. The cases of the time filter moved to its package. A repeated header is now skipped and counted by design, and one in another order is still an error.

**Limits that remain.** An hourly series that has the hour once and a copy of that row looks complete. Under the header `a,b,`, the row `x,2,5` has a value in an unnamed column, so an unquoted decimal comma passes there.

**Not tried.** Recoveries and node failures during an open import; writes to a run's own keys during its comparison; NEM12 and Parquet beyond reading the former's code; exports of tables with other delimiters; a disk that hot data fills while the caches lend; Python's discovery of nodes and its forks.
