# A successor log released a week's rows as one Sunday

**Found by.** An independent tester (a model).

**How it showed.** In a period's last week, the owner changed a weekly plan to a daily one and withdrew that Monday. A recovery then started a successor log, which admitted the next Sunday, whose directory had Monday's rows.

**Cause.** The gate knew only the plans of the newest generation. A recovery closes the windows up to its day, but not that week's Sunday.

**Fix.** The gate refuses every daily query for that one Sunday, and `gate recover` says so. A first fix read the plans of the predecessor logs, but a single lost entry can be the approval of a weekly plan,
and the owner's archive can be restored too. So no surviving record shows that the Sunday's directory has only one day's rows.

**Test.** `test_successor_refuses_the_sunday_of_a_predecessor_week` and `test_successor_refuses_the_sunday_of_a_weekly_plan_in_lost_entries` in `tests/unit/releaser/test_cadence_changes.py`.
The first used to expect that a site without a known weekly plan may release the Sunday, which is what the second forbids: the gate cannot distinguish them.

**Cost.** A site with only daily queries also gives up that Sunday. A successor forfeits the open period, so that matters only if the next one starts within the Sunday's lookback.
