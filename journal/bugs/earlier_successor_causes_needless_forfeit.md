# An earlier successor caused a needless forfeit

**Found by.** An independent tester (a model).

**How it showed.** A site had a successor log. A roster change timed out without witnesses, the owner's archive stored it, and the gate was emptied.
`gate recover` started another successor, and forfeited the period, although no witnessed entry was lost.

**Cause.** If the archive had a later generation than the gate, its whole chain became proof of a rollback. That included later rosters, which the owner can log again.

**Fix.** The proof ends with that generation's first roster. The check that applies without a successor judges the later ones.

**Test.** `simulation/test_roster_branch_recovery.py::test_unwitnessed_roster_after_a_successor_costs_no_further_one`, which failed without the fix.

**Cost.** None.
