# Sizes, retries and a bucket outage misled on the status page

**Found by** model-run tests of the page.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a split, an empty half showed half of the bytes as exact | A split halves each table's size without reading it | A leader reports whether its hot and its cold size include a cut table, and the page marks those with `≈`. The sizes of a node of 0.4 always count as estimates. | `TestSizesAreEstimatesWhileRangesShareTables`; browser: `unknown_figures` |
| 59,200 failures a second flattened the line of 2,300 requests | Each retry counts | In part: the line is named "failed attempts, with retries", and no longer sets the chart's scale | Browser: `retry_scale` |
| A bucket outage looked like a lost quorum, although every write succeeded | One word for both | The page and the text of `status` say `unavailable for cold reads only` | `TestBucketOutageMakesOnlyEvictedKeysUnavailable`, `TestExplainNamesEachTier` |

**Rejected.**
- Exact sizes would read the index of every cut table for each `status`, and from the bucket for the cold ones.
- Counting each request once needs a retry flag in the request format. Retries go to several nodes and are sampled, so no node can remove the duplicates.
- `degraded` for the outage: that promises that every key is served, and scripts test it. `health` in the JSON is unchanged.

**Cost.** `DescribeNode` visits each manifest's references a second time.

Only the browser tests, which CI does not run, opened the page with a token. `TestStatusPageNeedsTokenOfClusterAdministrator` now does that in CI; it found no bug.
