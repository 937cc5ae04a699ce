# One hung witness blocks a recovery

**Found by.** An independent tester (a model).

**How it showed.** A restored gate needed a successor, and one of four witnesses accepted connections without answering. `gate recover` timed out after 60 s, and named only the gate's replicas.

**Cause.** `Refiller.fetch_cosigned_trees` waited for every witness, and a server that accepts connections gets 60 s.

**Fix.** It returns 3 s after a quorum. The others get that time because a proof can need more lists than a quorum's.

**Test.** `test_recovery_does_not_wait_for_one_hung_witness` in `tests/simulation/test_hung_servers.py` fails without the fix. The tester's script took 7 s.

**Review of a changed check.** The repository's copy of that script judged the first run, where the original judged the last of two. A helper (a model) that did not write that change accepts it.
A first run with exit code 0 is also the last, and the set-up and limits were the same. It differed only in requiring the witness's name in the first message instead of the second, which the promise demands of each.
Both versions pass with the fix.

**Cost.** A witness that is over 3 s slower than the quorum counts as down. If the proof needed it, a release without a receipt is withheld.
