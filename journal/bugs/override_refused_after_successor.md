# A successor without a witness quorum could not be overridden

**Found by.** An independent tester (a model).

**How it showed.** `set-witnesses --override` and `gate recover` both exited with 75 for good.

**Cause.** An override names the last witnessed checkpoint, and the command treated a log without one as a log that had not answered.

**Fix.** It names the empty tree. Since [successor_names_stale_checkpoint](successor_names_stale_checkpoint.md), such a successor starts only with `--skip-lost-witnesses`, so the tester's script now passes that option.

**Test.** `test_successor_without_a_witness_quorum_takes_an_override` in `tests/integration/test_deployment_changes.py`.

**Cost.** None.

**Review.** An independent tester (a model) agreed that the changed script is as strict: it adds only that option, and keeps its faults, timeouts and verdict.
