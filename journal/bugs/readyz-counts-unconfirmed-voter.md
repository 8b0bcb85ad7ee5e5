# `/readyz` passed without a voting majority, and a gauge missed the system range (B41)

**Found by** a model-run test of nine nodes in three zones.

**How it showed.** Two voters lost power, and one returned and waited for its disk's confirmation. `/readyz` passed on 7 of 8 nodes while gets failed. Separately, `tierkv_led_ranges_under_replicated` was 0 with three of the system range's five voters.

**Cause.** The system leader counted every node that reports. The gauge expected three replicas of the system range.

**Fix.** A node with an unconfirmed disk does not count toward a majority. The gauge uses placement's replica count.

**A wrong guess.** Counting that node while its range has a leader changed nothing, since the directory keeps the last leader that it heard of.

**Cost.** Plain `/readyz` also fails if the voters of that one range have confirmed the node, and it serves.

**Tests.** `TestNoNodeIsReadyWhileMajorityNeedsUnconfirmedDisk`, `TestGaugeCountsSystemRangeWithFourOfFiveVoters`.
