# Smaller gRPC scans, and repeated reports in `ingest.py`

## Scans

A household's year of half-hourly readings, 17,520 rows with values such as `{"wh":417}`, through Python on loopback. One run each.

| Options | Bytes |
|---|---|
| None | 839,424 |
| `omit_key_prefixes` | 394,230 |
| `compress` | 99,268 |
| Both | 58,249 |

gRPC's own compression would have been transparent to callers. It was rejected from reading grpc-go: a registered compressor also decompresses requests, whose size the input budgets take from the frame, and the compressed response would wait outside the response budget. The page therefore carries gzip in a field.
Python offers only `compress`, since it would have to join each key in the interpreter.

## Repeated reports

`ingest.py` made three calls for each report whose time already had a reading. It now reads all those keys in one batch, writes nothing for a plain repetition, and sends the corrections in one batch for each round.

| Reports a second; 10,000 reports, three alternating runs on four busy cores | New | Repeated |
|---|---|---|
| Before | 7,932; 7,978; 11,015 | 353; 282; 321 |
| After | 8,115; 8,210; 9,626 | 6,192; 8,075; 7,105 |

A repetition still costs the failed write and one read. Reading first would make every new report pay for that read.
