# A lifetime cap omitted the spend of lost periods

**Found by.** An independent tester (a model).

**How it showed.** Gate and shard lost four quarters. A cap of 16 that was set afterwards admitted releases up to 21.2.

**Cause.** The earlier spend came from an audit whose total was only a lower bound. The audit also cannot see a higher budget that was lost with the entries.

**Fix.** Lost periods count at the highest budget that the audit or the owner's archive shows. If not even the first period survives, nothing says when the spending began, so a first cap is refused; an auditor's state that holds the entries resolves that. Counting the whole new cap as spent was rejected, because raising it later would grant budget that may be gone.

**Test.** `test_first_cap_is_refused_while_nothing_bounds_the_lost_spend` and `test_first_cap_counts_a_budget_that_was_lost_with_its_entries` in `tests/integration/test_lifetime_cap.py`.

**Cost.** A site that lost its whole log on the gate, the shard and every auditor cannot set a first lifetime cap.
