# Prefix filters worked only with `/`

**Found by** a model-run test with keys as Redis users write them.

**How it showed.** With four cold runs, a scan of `m:00000005:` needed 3.96 GETs for a meter in one run, and 4.00 for a meter without keys. With `/` it needed 1.04 and 0.01. Series and factored keys, which shrink the filter tenfold, were missing too.

**Cause.** The delimiter of a filter's prefixes was a constant.

**Fix.** An index page of table format 4 names its delimiter, which the writer chooses for each MiB of keys.

- A setting was rejected: one cluster holds keys of several conventions, and a default must be right.
- Hashing the prefixes of all punctuation was rejected: a UUID would get five hashes, and a time in a key with `/` would lose its series.
- The writer therefore keeps `/` wherever a sixteenth of the keys have it, and counts the hashes of the first 128 keys before it accepts another byte.

Binary keys of fixed width, without any delimiter, still get no prefix filter.

**Tests.** `TestPrefixScansSkipTablesWithAnyDelimiter`, `TestDelimiterFollowsTheKeys` and `TestProbeServesTablesWithDifferentDelimiters` in internal/storage/table; `TestColdTablesNameTheirDelimiterOnlyAfterFinalization` in internal/tiering.
