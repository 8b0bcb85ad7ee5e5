# Small errors of `status` and the status page

**Found by** model-run tests of the page, and of an operator's work.

| How it showed | Cause | Fix |
|---|---|---|
| The first `status` after a leader's kill said `unavailable` | The live nodes had answered before the 2 s of waiting for the dead one | The command then asks again |
| A stale page kept the previous search's range selected | Only a response moved the selection | A failed request for another key clears it |
| A search of 48 kB reported the node as silent | The page took HTTP 431 for a failure | It is an error of the query |
| The node filter was case-sensitive | | Both sides are in lower case |
| Badges had a contrast as low as 2.7:1 | Their text had the color of their background | It is mixed with the text color, for at least 4.9:1 by calculation |
| "refused" showed 59,200 a second under 2,300 requests | It counts every retry | The line is named "failed attempts" |

**Cost.** With a node down and ranges unavailable, `status` takes 4 s instead of 2.

**Tests.** `TestStatusIsNotOlderThanAnElection` in cmd/tierkv, and the browser scenarios `stale_search`, `invalid_query` and `long_badge`.
