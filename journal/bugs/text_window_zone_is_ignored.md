# Some texts' time zones were ignored

**Found by.** An independent tester (a model).

**How it showed.** `2026-12-10_23:30:00-05:00` was imported for the 10th.

**Cause.** The code listed the suffixes to refuse, and took any other for UTC.

**Fix.** It lists the suffixes that have no zone, and refuses any other near the window.

**Test.** `integration/test_outcome_import.py`: `test_text_suffix_that_may_be_a_time_zone_is_refused`.

**Cost.** A suffix such as `_batch7` is refused too.
