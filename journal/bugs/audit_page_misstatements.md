# Misleading statements on the audit page

**Found by.** An independent tester (a model).

**How it showed.** The chart drew a period that was 99% used at 35%, and cut off a label. A cancelled plan was an "Earlier plan". An open withdrawal
ran to "the last" window. The page's own phrases found wrong rows. A paused site had a date on which its budget ran out. Rounded values looked exact,
and the headline counted two warnings above one. Changing only the lookback of a pending budget was a weakening.

**Cause.** The axis was a share of the highest cap ever set, the search split phrases into words, and the headline counted findings where the list
groups them. A budget that stayed pending was compared with the one in force. The other cases had no wording of their own.

**Fix.** Each period is drawn against its own cap, and labels stay inside the chart. The search knows those phrases, and `not merged yet` no longer
finds excluded releases. A budget with the pending guarantee is compared with the pending budget. The texts state the other cases.

**Test.** The last three tests of `tests/unit/audit/test_page.py`, in Chromium, and in `test_report_facts.py`,
`test_paused_site_has_no_date_on_which_its_budget_runs_out` and `test_other_change_of_a_pending_budget_is_no_second_weakening`.
One assertion was changed from `not merged yet` to `not merged`. An independent tester (a model) found it weaker: it hid
[a regression](search_omits_unknown_use_caveat.md). It now covers both.

**Cost.** A plan's `status` has the new value `cancelled`.
