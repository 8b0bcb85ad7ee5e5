# Contradictions between documents

A model-run comparison of the documents of 0.4 listed 38 contradictions, two of them twice. Each was checked against the documents and the code of 0.5.
The stronger statement counts as the promise. **Resolved** means that an earlier change had ended the contradiction, **wording** that the behaviour is intended and one statement was imprecise, and **bug** that [known-issues.md](../docs/known-issues.md) has its row.

| Subject | The two statements | Outcome |
|---|---|---|
| Writes in a bucket outage | The README: until the disks fill. guarantees.md: until the disk limit, or 76% of it. | Resolved: all name the backlog limit that `status` shows. |
| Wrong answers | guarantees.md excluded them for all faults, and invariant I9 for all clocks. Its second limit loses writes, and orders histories by a clock. | Wording: both now refer to the limits, in which the nodes see the same as in a run that they must serve. |
| Waits | guarantees.md: two. known-issues.md: nine. | Wording: the two are the chief ones, with a link to all. |
| A copy and a running original | copies.md: never displaced. The ownership README: displaced if it stores no token. | Wording: an original without the bucket and the network to its copy looks stopped. That is the fifth limit. |
| Redis retries | deployment.md: resend at a restart. api.md: turn retries off. | Resolved: guarantees.md allows a resend only after a connection has ended in order. A library also resends after a reset. |
| `purge_age` | settings.md: the bound. tiering.md: a longer one for a small value. | **Bug**, `ShortPurgeAgeIsExceeded` ([why it stays](bugs/purge-age-omits-recovery-points.md)). The setting now also names snapshots, feeds and pins, which keep values on purpose. |
| Without the system range | operations.md and architecture.md: while the bucket answers. guarantees.md: while it accepts PUTs. | Wording: the PUTs are how `recover range` sees a running node, so dropping them would lose writes. |
| Replies at a graceful stop | deployment.md: no reply, no execution. known-issues.md: a library discards replies. | **Bug**; see the rows on Redis and a graceful stop. |
| Two of three after a crash | failure-detection.md: they serve. known-issues.md: they wait for a new voter. | Wording: the page now names that deliberate wait. |
| One key twice in a batch | limits.md and Python: never. Go and the proto: puts with one newest-wins condition. | Wording: the nodes accept those from every client. |
| Python errors after an effect | python.md: only `OutcomeUnknownError`. errors.py: also `BatchError`. | Wording; the page links to the whole list. |
| Sizes of batches and atomic writes | The manual and the proto: keys and values. Go: expected values too. | Wording: every release has counted them, and the memory budgets assume it. The error says so too. |
| Atomic writes that share a key | atomic-writes.md: if identical. The proto: and unconditional. | Wording: concurrent conditions would have no defined outcome. |
| `UNIMPLEMENTED` | atomic-writes.md had the code, and api.md's table did not. | Resolved: every cluster version that 0.5 runs has atomic writes. |
| gRPC codes without effect | api.md's table: three more codes. Its gRPC section: only with `NO_EFFECT`. | Wording: a node always adds the detail, and the table now says that the same code from another source is unknown. |
| A `Writer` sends only the newest | api.md: always. Go: not conditional or atomic writes. | Wording |
| Disk and memory limits | I12 and architecture.md: kept. known-issues.md: exceeded. | **Bugs**; see the rows on `disk_limit` and `--memory-limit`. |
| Rights on a prefix | security.md: four commands. api.md and feed.md: leader zones and feed reads. | Wording, from the table of methods, which also has `import`. |
| `lost+found` | cli.md: an empty directory. deployment.md: a mount point. | Wording: a node of another user ran beside an unreadable `lost+found`. |
| A delete needs no bucket | key-design.md: none does. known-issues.md: Redis `DEL` does. | **Bug** [without a possible fix](bugs/redis-deletion-of-cold-key.md); key-design.md now counts that request. |
| No early expiry | guarantees.md: always. retention.md: once finalized. | Resolved: 0.5 runs no earlier cluster version. |
| What delays erasure | tiering.md omitted snapshots, and pins after a reboot. | Wording |
| `recover cluster` and its check | recovery.md: it refuses requests, and checks all objects first. The same page: a large one serves meanwhile. | Wording: a HEAD for each object takes minutes per million, and a read of a missing one fails. |
| The time of `recover range` | recovery.md: at least 47 s. runbooks.md: from 16 s. | Wording: without the system range, the dry run's watch counts. |
| Commands of another release | Two sections of the changelog, and deployment.md | Resolved: each section describes its own release, and deployment.md 0.4 beside 0.5. |
| Who deletes objects | tiering.md: only the collector, and nothing during `gc_paused`. Voters also delete overflow objects and old versions. | Wording: the collector alone deletes cold tables. The pause covers all but the versions of control records. |
| A snapshot's hold | snapshots.md: 150 ms. performance.md: a put of 313 ms. | No contradiction: that is the whole latency at 667,000 puts/s. [G24](targets.md) records the miss. |
| `gc run --grace 0s` and snapshots | snapshots.md: it keeps them. backup.md: it deletes a backup's. | Wording: the backup takes another. |
| The loss of all disks | runbooks.md: up to 7 hours. recovery.md: no point during a pause. | Wording: what the newest point lacks, which `status` shows and an alert watches. |
| A gap after an accepted loss | feed.md: always explicit. The same page: a crash can prevent it. | [Resolved](bugs/accepted-loss-hides-feed-gap.md): a cursor that has read a discarded write always has it. |
| An absent consumer | feed.md: for `feed_retention`. The same page: a gap after 64 restarts. | **Bug**, `ManyTermGapsEndFeedCursor`. A higher limit enlarges the state of each range, and keeps the bug. |
| After a bucket outage | The alert: run nothing. object-storage.md: `bucket accept` after a change of endpoint. | Wording: the alert names the command. |
| Key rotation | runbooks.md: no request fails. The same page: some fail after a revocation. | Wording: they fail only if the old secret is revoked first. |
| Expiry and the bucket | retention.md: no request. The same page: it waits for the bucket's clock. | Wording: it normally reads no object. |
| A repeated bill | bill.py: always the same. Its snapshot expires. | [Fixed](bugs/example-bill-outlives-snapshot.md) for a kept export, and stated. |
| The state of 0.4 | The changelog: unreleased. Elsewhere: released. | Resolved |

The check also found that snapshots.md still denied the rebuild of a snapshot's object, and that tiering.md lacked the problem `log` of `verify`.
