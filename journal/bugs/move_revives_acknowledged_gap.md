# A move made an acknowledged journal gap warn again

**Found by.** An independent tester (a model), before the release. [Another fix](move_hides_journal_gap.md) had caused it.

**How it showed.** The owner acknowledged a gap of entries 0 to 6. After a move, audits warned of entries 0 to 5.

**Cause.** The move's delivery filled the first range, which uncovered a stored range with other bounds. An acknowledgement matched only exact bounds.

**Fix.** A stored range has only releases, and an acknowledgement covers every range inside its own.

**Test.** `unit/audit/test_release_states.py`: `test_acknowledged_gap_does_not_warn_after_a_move`. It failed without the fix.

**Cost.** After a move, an unacknowledged gap has one warning for each run of releases.
