# `node wait-ready --zone` ignored a move into the zone (H44)

**Found by** a model-run test of nine nodes in three zones.

**How it showed.** The command succeeded while a move was about to give that zone two of three voters. The zone then stopped, and ranges had no majority.

**Cause.** The check left out learners.

**Fix.** Each learner in the zone counts as replacing a voter outside it. A move within the zone therefore delays the command too, since a descriptor does not name the move's source.

**Test.** `TestQuorumMustSurviveMoveIntoStoppedZone`.
