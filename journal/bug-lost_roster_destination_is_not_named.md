# No report named the destinations of a lost roster

**Found by.** An independent tester (a model).

**How it showed.** A gate sent requests to four new witnesses, and a restore that kept the journals lost that change. The audit warned of a `journal-gap`, and
named none of the four.

**Cause.** A request that a [journalled roster](bug-cancelled_lost_roster_is_violation.md) justified was only counted.

**Fix.** The replica's `journal-gap` names each such destination that the log's chain lacks. That warning appears only once the log has reached the size
of the lost checkpoint, and not for a generation that has ended.

**Test.** `test_gap_names_the_destinations_that_only_a_lost_roster_approves`.
`test_destination_of_a_lost_roster_is_named_if_the_log_is_shorter_or_has_ended` is expected to fail.

**Cost.** One more field in the auditor's journal state.
