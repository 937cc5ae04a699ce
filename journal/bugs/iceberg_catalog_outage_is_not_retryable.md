# A catalog's outage was bad input, and its silence a hang

**Found by.** An independent tester (a model).

**How it showed.** HTTP 503 gave exit code 2, and a silent catalog was still awaited after 140 s.

**Cause.** The status was only in the exception's cause, and pyiceberg's requests have no timeout.

**Fix.** The cause is matched too, and the table is loaded in a daemon thread with a limit of 60 s.

**Test.** `integration/test_outcome_import.py`: `test_outage_of_a_store_or_a_catalog_is_retryable`. `test_silent_catalog_times_out`.

**Cost.** None.
