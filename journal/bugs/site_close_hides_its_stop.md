# `site close` did not say that it had stopped releases

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** With an offline key, it exited with 2 and named only the statement to sign. The next release was refused.

**Cause.** The command stops releases before it signs the closure, and only `policy pause` reported that.

**Fix.** An input error after the stop begins with "releases are stopped".

**Test.** `simulation/test_pause_reports.py`: `test_closure_reports_its_stop_although_the_key_is_offline`.

**Cost.** None.
