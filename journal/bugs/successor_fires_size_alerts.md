# Two alerts fired after a successor started

**Found by.** An independent tester (a model).

**How it showed.** With series that drop as at a successor, `promtool` fired `EgressgateCheckpointNotWitnessed` and `EgressgateDeliveryDelayed`. No live Prometheus was used.

**Cause.** Each compared an earlier size, of the ended generation, with a present one.

**Fix.** Each also requires a backlog throughout its interval.

**Test.** "the smaller sizes of a successor log do not alert" in `deploy/prometheus/alerts_test.yml`.

**Cost.** None.
