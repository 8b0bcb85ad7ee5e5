# A partial publication record stayed in the catalog

**How it showed.** In one of about 20,000 simulator seeds, the bucket kept 15 bytes of a snapshot's publication record, and the coordinator never replaced them. Every listing from the bucket then failed, which a direct read or export of any snapshot needs. No data was lost.

**Cause.** The next leader stored only the records that the listing lacked.

**Fix.** It reads the records of all live snapshots, 16 at a time, and replaces the damaged ones that the system state describes. The test is `TestNextLeaderReplacesPartialPublicationRecord`.
