# Two refills postdated a delivery

**Found by** an independent tester (a model).

**How it showed.** After a refill of the shard and one of the gate, a new auditor proved a time five days late.

**Cause.** A refilled shard signs new receipts, and nothing marks them as repeated.

**Fix.** A receipt that is over 600 s later than its entry dates it only if a journal has that delivery, and no sign of an earlier one.

**Test.** `test_late_receipt_dates_a_release_only_if_it_answers_the_first_delivery`. It fails without the fix.

**Cost.** A late delivery has no time if its journal is lost before any audit, or in a bundle of an earlier release. `test_audits_use_the_receipt_that_the_gate_committed` expected a time one day late, so its second entry now has the same day.

**Review.** An independent reviewer (a model) found `test_receipts.py` as strict as before: only its set-up changed, and it still requires the committed receipt's time.
