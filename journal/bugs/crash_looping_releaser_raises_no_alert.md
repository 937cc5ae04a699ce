# A releaser that was killed in each attempt raised no alert

**Found by.** An independent tester (a model).

**How it showed.** It released no day, and every gauge started again with each process.

**Cause.** No rule looked at restarts.

**Fix.** `EgressgateReleaserRestarting` fires after three restarts in four hours while the process has finished no attempt, or two in three days
without any attempt.

**Test.** A case in `deploy/prometheus/alerts_test.yml`, which fails without the rule.

**Cost.** Three restarts by hand raise it too, until an attempt ends.
