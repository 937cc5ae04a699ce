# No report named the destinations of a lost roster

**Found by.** An independent tester (a model).

**How it showed.** A gate sent requests to four new witnesses, and a restore that kept the journals lost that change. The audit warned of a `journal-gap`, and
named none of the four.

**Cause.** A request that a [journalled roster](cancelled_lost_roster_is_violation.md) justified was only counted.

**Fix.** The replica's `journal-gap` names each such destination that the committed chain lacks. At first that needed a counted gap, which does not exist while the log is
shorter than the lost checkpoint, or once its generation has ended. Now the destination alone causes the warning, and an acknowledgement lists it. Counting a gap was
rejected: a witness's move uses its URL before the roster is committed, and that warning must end by itself.

**Test.** `test_gap_names_the_destinations_that_only_a_lost_roster_approves`, the two tests before it, and the one after it.

**Cost.** One more field in the auditor's journal state, and one more request in each audit of such a site.
