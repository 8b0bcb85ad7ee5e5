# Scan speed

## Problem
One Go caller read 0.8 million cold rows a second, gRPC 0.23 and the command line 0.42. A node spent 900 ns on a row, so the 5% of its CPU that scans are
guaranteed beside writes gave 0.2 million. Pages crossed zones uncompressed.

## Options
| Option | Verdict |
|---|---|
| A larger share for scans | Rejected: [batch-jobs.md](batch-jobs.md#g17) shows that it triples the p99 of puts. The work per row had to fall. |
| Send the blocks of all runs, and merge in the client | Reasoned only. A block would disclose deleted values and keys outside the caller's rights. |
| **Send a stored block only if it is exactly the next entries** | Chosen. The merge checks the block's first and last key against the span and the other inputs. |
| The same for zstd blocks | Not built. The node must decompress one to check it, and clients would need the row format. |
| S2 for each segment of a page | Built and removed: response frames are compressed anyway, once their limit covers a page. |
| Pages in parallel | Reasoned only. It needs split keys from the node, and later keys could be read before earlier ones. |

A block that holds two meters always has other runs' keys inside it, so the writer ends a block with a series of over 384 rows.

## Results
`bench history --unpinned` with all processes on four CPUs of a busy AMD EPYC machine. Single runs, whose times varied by up to half.

| 240 meters as JSON, million rows/s (node ns per row) | Columnar codec alone | Exported blocks, prefetched pages, gRPC and output fixes |
|---|---|---|
| Go, one caller | 0.78 (1,238) | 2.91 (122) |
| gRPC, one caller | 0.23 (3,233), 393 GETs | 0.59 (1,507), 51 GETs |
| Command line | 0.42 (1,454) | 1.23 (177) |
| Go, 128 callers | 3.4 (918) | 6.7 (99) |

Those four changes were measured only together. gRPC then spent 40% of its time decoding and 19% in `proto.Marshal`, so it now encodes entries itself.
Its decoding also escaped admission, which had been the leader's job.

**Values with a digest** (`--encoding signed`, 47 bytes a row) stay zstd blocks, and waited for the bucket two thirds of the time.
GETs that outlast their page raised one caller from 0.49 to 0.70 million rows/s on 120 meters, where the start of each range dominates, and gave 1.35 on 400.
The first version planned the prefetch on every page, for 7% of the node's time, and stopped at the first cached block. A round is now planned when the scan reaches the previous one.

A page that ended before the GETs of its later runs had returned dropped them. Keeping them lowered a month through gRPC from 3.2 to 2.8 GETs.
Decoding is 55% of a node's time for a gRPC page, so its blocks are decoded on up to four cores. The busy machine's noise exceeded that gain.

## Buffers of gRPC pages
Clearing a page's buffer was 9% of the serving node's profile, and copying it in `proto.Marshal` 8%. Single runs of 100 meters on four busy CPUs, in the order of each row's pairs:

| Variant | Node ns per row, one caller | 128 callers |
|---|---|---|
| Before, against the next row | 1,343, 1,704 | 754, 930 |
| The other fields are appended to the entries, without a copy | 1,720, 2,069 | 923, 972 |
| Before, against the next row | 1,674 | 1,021 |
| The same, and full pages use pooled buffers | 1,044, 1,456 | 728, 838 |

The pool's gain was noise: on a quiet machine, one caller read 682,000 rows/s with it, against 0.68 million before. Neither variant is kept.

An export to Parquet spends a third of its time in zstd and a quarter in rebuilding values. Its profile showed no cheap gain, and it is unchanged.
