# A withdrawn Monday left in Sunday's daily release

**Found by.** An independent tester (a model).

**How it showed.** The owner changed a weekly plan to a daily one on a Monday, as the manual advised, and withdrew that Monday. The agent had already written its first rows to Sunday's directory. They left as that Sunday, and a merge used them.

**Cause.** The gate refused a Sunday only if a day of its week had *ended* under a weekly plan.

**Fix.** It refuses a Sunday if a weekly plan was in force at any time since its Monday began. Refusing it only after a withdrawal of that Monday would miss a withdrawal or erasure that follows the release.

**Test.** `test_sunday_is_refused_if_its_monday_began_under_a_weekly_plan` in `tests/unit/releaser/test_cadence_changes.py`.

**Cost.** A change on a Monday now gives up that week's Sunday for the formerly weekly queries, as a change on any other day did. It is not charged.
