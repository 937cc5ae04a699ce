# The lifetime forecast ignored a pending budget

**Found by.** An independent tester (a model).

**How it showed.** "No full run is admitted" was followed by a delivery, and "leaves 69 runs" by a refusal after 2.

**Cause.** The rest of the lifetime cap was divided by the newest period's charge.

**Fix.** The forecast spends one run a day through the later periods, each at its own charges and caps. A cap that only this period's charges exceed
is described as such.

**Test.** `tests/unit/audit/test_report_facts.py`: `test_lifetime_forecast_uses_the_charges_of_a_pending_budget`, which compares it with what the
ledger then admits.

**Cost.** A loop over 120 periods for a site with a lifetime cap; not measured.
