# A restart cleared the alert for a changed day

**Found by.** An independent tester (a model).

**How it showed.** `days_changed` returned to 0, although the late file remained.

**Cause.** The new listing replaced the stored one, and the alert was only in memory.

**Fix.** `sent-days.json` also lists the changed days, and that list is written first.

**Test.** `test_changed_day_stays_reported_after_a_restart`.

**Cost.** An optional field, which 0.3.0 ignores.
