# A delayed request hid a corrected day

**Found by** an independent tester (a model).

**How it showed.** The first attempt's request committed 100 after the second had read 250, and no alert followed.

**Cause.** Each reading replaced the day's record, whether or not it was sent.

**Fix.** Each distinct reading is recorded with its attempt ID, as manual runs are. Unless a reply has shown it, the scheduler asks the gate which one committed.

**Test.** `test_day_is_compared_with_the_reading_that_the_gate_committed`.

**Cost.** `sent-days-SITE.json` has further optional fields.

**Review.** An independent reviewer (a model) found the checks of `test_partial_days.py` as strict as before: they list every request, and the two new ones have no totals.
