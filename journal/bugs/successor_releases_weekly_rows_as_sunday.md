# A successor log released a week's rows as one Sunday

**Found by.** An independent tester (a model).

**How it showed.** In a period's last week, the owner changed a weekly plan to a daily one and withdrew that Monday. A recovery then started a successor log, which admitted the next Sunday, whose directory had Monday's rows.

**Cause.** The gate knew only the plans of the newest generation. A recovery closes the windows up to its day, but not that week's Sunday.

**Fix.** For that one Sunday, the gate also considers every plan of the predecessor logs. Their dates are ignored, because lost entries may have approved one again.

**Test.** `test_successor_refuses_the_sunday_of_a_predecessor_week` in `tests/unit/releaser/test_cadence_changes.py`.

**Cost.** A site whose query was ever weekly gives up that query's Sunday, which is usually forfeited already. A weekly plan whose approval is in no surviving entry stays unknown, and `test_successor_refuses_the_sunday_of_a_weekly_plan_in_lost_entries` is expected to fail.
