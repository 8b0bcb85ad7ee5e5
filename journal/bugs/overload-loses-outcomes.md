# An overload ends writes as unknown and leaves ranges without a leader (partly open)

Found by a model-run check of a utility's workload.

**Symptom.** Twelve nodes on two CPUs were offered twice what they can acknowledge. Puts ended as unknown and health was `unavailable`, although no node had failed.

**First cause, fixed.** Balancing transferred leaderships to nodes with a backlog. A range serves no write during a transfer, and these outlasted their timeout. A leader now refuses a transfer for balance if the receiver's heartbeats report a queue delay of a quarter of that timeout. Drains, repairs and evictions transfer as before.

**Second cause, open.** The symptom also appears with `auto_balance=false`, on a machine that other work saturates. Ranges, the system range among them, then have no leader, and queue delays exceed a second. The likely chain, not traced on real processes: a node without CPU for longer than the suspicion timeout is suspected, elections leave writes in doubt, and their retries miss the 10 s of the deduplication record.

**Why it stays.** Peers see the same from a starved node as from a paused one, whose ranges must fail over. The timeout already grows from 500 ms to 3 s after a wrong suspicion. A higher bound, or a longer record of results, would only move the limit, and neither was tried. No write is lost or applied twice.

**Cost.** Leaderships stay uneven while all receivers are overloaded.

**Tests.** `TestOverloadedNodesAreGivenNoLeaderships`; `TestKnownIssueStarvedNodesLoseLeaders`, expected to fail.
