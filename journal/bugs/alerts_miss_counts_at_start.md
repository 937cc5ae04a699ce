# Alerts missed what a process counted before its first scrape

**Found by.** An independent tester (a model), as a lead from the code.

**How it showed.** In `promtool`, `EgressgateStorageDamage` and `EgressgateCredentialRefused` stayed silent if the counter was 1 before and after a restart.
A shard's new damage or conflict after an hour of downtime, and a releaser's skipped rows and warnings after a day of it, were missed too.

**Cause.** `increase()`, `delta()` and `changes()` need two different samples within their range.

**Fix.** A count that a restart resets alerts while it is positive and the process is new. A stored count is compared with its last value before the
downtime, within 7 days.

**Test.** The last two cases of `deploy/prometheus/alerts_test.yml`. No live Prometheus was run.

**Cost.** Two more queries over 7 days for each shard replica; not measured.
