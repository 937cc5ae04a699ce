# A recovery dropped a stop if the backup showed an earlier pause

**Found by.** An independent tester (a model).

**How it showed.** The gate and the witnesses were restored to a pause that the owner had since ended and repeated. `gate recover` exited with 0, and the next release left.

**Cause.** The command took a paused gate without a delay for a healthy one. The gate did not report that it had not read its mirror, and the refill then copied the resume back.

**Fix.** An unread mirror is a delay, so the stop is repeated before the refill. The command also judges the archive's stop again after the refill, which covers a leader of 0.5.0 and a lost move.

**Test.** The case `backup-shows-an-earlier-pause` of `tests/simulation/test_recovery_sources.py`.

**Cost.** None.
