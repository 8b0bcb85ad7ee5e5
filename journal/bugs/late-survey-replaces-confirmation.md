# A late survey replaced an operator's confirmation

**How it showed.** In one of about 4,600 simulator seeds, a node never ruled out erased replicas, although the cluster was healthy for two minutes.

**Cause.** An operator confirmed the disk while the node's own survey was in flight. The survey then replaced that evidence with the voters', which is weaker. The task that ends this state had already seen the operator's, and returned.
Until its next restart, the node's replicas without data withheld votes that they could have given. No data was at risk.

**Fix.** `ConfirmByVoters` leaves a confirmed disk as it is. The test is `TestLateSurveyKeepsConfirmationOfOperator`.
