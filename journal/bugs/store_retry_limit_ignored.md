# Retries ended before `retry_limit_seconds`

**Found by.** An independent tester (a model).

**How it showed.** An outage of 28 s failed a release after 12 s.

**Cause.** The client also had a limit of 15 retries.

**Fix.** Only the time limits them.

**Test.** `test_only_the_time_limits_the_retries`.

**Cost.** A store that is down is reported after 30 s.
