# `TestSlowFollowerShedsReplicas` passed only in some schedules

**How it showed.** Moving code between packages changed the order of tasks, and the test failed. With release 0.5 itself it fails for 7 of 12 seeds.

**Cause.** It allowed 15 s for two steps. The balancer's feedback takes 3 to 11 s to shed all leaders that it may, and placement moves the first replica 9 to 11 s after that (12 seeds). No document promises the sum.

**Fix.** The test allows 45 s for the first step, which took 22 s in one of eight further seeds, requires that no replica has moved by then, and allows 12 s for the second.
