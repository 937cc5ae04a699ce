# A slow clock backdated the restore of a model log that had not halted

**Found by.** A reviewer (a model), from reading. It reproduced in the `admin` simulator.

**How it showed.** The model log, the witnesses and the shard were restored to before a withdrawal, while the model log's clocks were two hours slow. After their correction and `model recover`, a merge used the withdrawn release.

**Cause.** The restore had the leader's time, so the release counted as later. [An earlier fix](slow_clock_backdates_model_restore.md) covered only a halted log.

**Fix.** The leader dates the restore again if the witnesses' first cosignatures are over 300 s later. `model recover` also dates a restore from `node backup` at the present.
Waiting for those cosignatures before the first commit was tried, and failed: restored witnesses answer too late for a short timeout.

**Test.** `test_slow_clock_of_a_restored_model_log_does_not_backdate_its_restore` in `tests/simulation/test_restored_groups.py`. Both kinds of restore merged the release before.

**Cost.** A release between a restore and `model recover` confirms no mirror. A snapshot's date stays early if its leader changes before any witness answers.
