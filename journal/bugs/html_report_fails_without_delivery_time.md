# The HTML report failed on a delivery without a time

**Found by.** An independent tester (a model). It is a regression of [an earlier fix](refill_after_move_misdates_deliveries.md), and was never released.

**How it showed.** `audit --html` exited with 70 after a release was delivered and merged while the shard's clocks were an hour ahead, or after a move and a refill.

**Cause.** A delivered release can have a null `delivered_at`, and the template took the minimum, maximum and date of that field.

**Fix.** The page shows the latest known time, and counts the releases without one. It then states no first delivery.

**Test.** `tests/unit/audit/test_report_facts.py`: `test_page_reports_an_unknown_delivery_time`.

**Cost.** None.
