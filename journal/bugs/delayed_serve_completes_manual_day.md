# A delayed request of the scheduler completed a manual release

**Found by.** An independent tester (a model).

**How it showed.** While `serve` retried its request on a bad path, `release --query` logged a count of 100. `serve` then added a sum of 400 units.

**Cause.** Only [the scheduler checked](serve_completes_manually_released_day.md) that the day had no release, before it sent.

**Fix.** Its request has the header `egressgate-if-new-window`, and the gate checks that condition in the draft that admits the release.

**Test.** `unit/releaser/test_partial_days.py`: `test_day_that_is_partly_released_while_its_request_is_delayed_is_not_completed`.

**Cost.** One header. A leader of 0.3.0 ignores it, and the scheduler then only raises an alert.
