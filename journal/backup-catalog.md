# The catalog of a backup location

**Problem.** `backup create` and `backup expire` exclude each other by writing a file and then listing the other's, and `restore` lists the summaries. Versioned SeaweedFS [ends listings early](bugs/backup-trusts-one-listing.md) and [lists deleted files](bugs/listed-summary-of-expired-backup.md). Three rounds of workarounds each left a case.

| Option | Result |
|---|---|
| More listings and cross-checks | Each listing can hide the same backup. |
| A catalog with its own states, in place of markers and confirmations | Not built. A cluster that is not finalized must write the files of 0.3 and exclude its commands, so both protocols would stay, and would have to exclude each other in a shared location. |
| A catalog as the only index of those files | Not built. It would hide the backups that a 0.3 command adds to a shared location, and a damaged newest revision would hide one too. |
| **A catalog beside the listing; HEAD decides where they differ** | Chosen. The protocol is unchanged, and any one of the three sources may be wrong. |

Revisions are numbered, create-only and complete, so an exponential search finds the newest, and a truncated one is skipped. They are never deleted, since a gap would end the search.

**Release 0.3 in a location with a catalog.** Its expiry deletes nothing once it lists a summary of format 4. A short listing could hide that summary and show older ones, so the import writes `backups/00000000-00000000` in format 4, which sorts first. Markers, confirmations and deletion lists keep format 3, so a 0.3 command that is already running still obeys them.

**Directories.** A revision is created with `O_EXCL` and written in place, since some file systems for backups lack hard links. A concurrent command can skip a half-written revision and so drop its change. A directory's listing is exact, and restores it.

**Cost.** By the code, a backup adds three revisions and sends two HEAD requests for each object. One run of 40,000 against `s3sim` with a latency of 25 ms, on four shared CPUs, gave 4,200 a second. At that rate, 6 million objects take 24 minutes a pass.
