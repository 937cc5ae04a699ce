# A stop check counts a witness whose clock is wrong (open)

**Found by.** An independent tester (a model).

**How it showed.** With one witness's clock an hour behind or ahead, `node check-stop` approved the reboot of another. No release left while that one
was down. The same steps with two gate replicas did not stop releases.

**Cause.** The check counts every peer that signs a report, and a report has no time.

**Fix.** None yet. A report that states the witness's time would be a change of the protocol.

**Test.** `tests/open_bugs/scripts/stop_check_counts_wrong_clock.py`, an expected failure.

**Cost.** None.
