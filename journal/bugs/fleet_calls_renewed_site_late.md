# A site was late at the midnight at which its budget renewed

**Found by.** An independent tester (a model).

**How it showed.** At 01:00 on a period's first day, `fleet status` called a site late that had been out of budget and sends at 02:00.

**Cause.** A delivery was due one interval after the previous one, although the gate had to refuse every run in between.

**Fix.** If a cap has no room for the next run, the due time moves by whole intervals to the next period.

**Test.** `test_site_whose_budget_renews_is_due_at_its_usual_time`.

**Cost.** None known; not measured.
