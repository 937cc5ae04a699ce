# An expired timeout omitted a stored violation

**Found by.** An independent tester (a model).

**How it showed.** With all nodes paused, `audit --timeout 5` exited with 75 although an earlier audit had stored an `unjustified-send`.

**Cause.** Stored journal violations reached the report only in the last step of a comparison.

**Fix.** Every report reads them from the store, as it does forks. It also has the model log's violations from an interrupted comparison.

**Test.** `tests/unit/audit/test_journal.py`: `test_stored_violation_is_reported_without_any_request`.

**Cost.** One query for each report; not measured. An idle poll makes none.
