# A repeated roster change accused a restored gate

**Found by.** An independent tester (a model).

**How it showed.** `roster accept-proposal` exited with 1, `roster-rollback`, on a gate that was halted after a restore.

**Cause.** The log acknowledged a roster that it already had from its stored checkpoint, which lacked later rosters.

**Fix.** It first requires a log that is not halted and has passed its rollback check. The command exits with 75, and names `gate recover`.

**Test.** The case `acceptance-is-repeated-on-a-halted-gate` of `tests/simulation/test_recovery_sources.py`.

**Cost.** None.
