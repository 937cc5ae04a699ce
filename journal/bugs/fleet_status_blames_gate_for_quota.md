# `fleet status` blamed the gate for the shard's refusal

**Found by.** An independent tester (a model).

**How it showed.** For a site over its quota, the command said that the gate must deliver the rest. Only the replicas' logs and a merge showed the refusal.

**Cause.** The command dropped the reason that the shard gave. For conflicting branches, it could likewise say that the shard had not replied.

**Fix.** The site's line, the error and `unavailable_reason` give the shard's reason. `egressgate_shard_refused_sites` drives the alert `EgressgateSitesRefused`.
A restarted replica knows of a refusal for free space only from the gate's next attempt, about a minute later at most.

**Test.** `test_fleet_status_and_metrics_report_a_refusal`, and a case in `deploy/prometheus/alerts_test.yml`.

**Cost.** The command exits with 75 while a site is refused, even if the requested window was delivered, because merges defer that site.
