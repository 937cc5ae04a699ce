# A watch wrote no event for a statement of erasure

**Found by.** An independent tester (a model).

**How it showed.** After `policy erase` at a closed site, the watch verified the shard's statement, but wrote no `erasure` event and did not rewrite its files.

**Cause.** It acted only if a short status differed, and that status listed some facts by hand.

**Fix.** It compares the whole summary, except the times and traffic counts that change at every cross-check. A new day counts as a change, because retention
counts days.

**Test.** `tests/unit/audit/test_shared_state.py`: `test_watch_reports_a_statement_of_erasure_and_no_idle_cross_check`. It failed without the fix.

**Cost.** An idle watch builds a summary after each cross-check, and rewrites its files once a day.
