# One unit's equal rows made `outcomes seal` refuse its day

**Found by** an independent tester (a model).

**How it showed.** With a file for each task, two equal outcomes of one contract stopped the day.

**Cause.** The command raised an error for equal files.

**Fix.** It warns. `release` still refuses, and the scheduler alerts.

**Test.** `test_holding_back.py`. The tests of `test_sealing.py` and `test_discovery.py` that required the refusal now require the warning.

**Cost.** The command no longer stops an export that ran twice.

**Review.** An independent reviewer (a model) found the checks of sealing as strict as before: each former refusal must now be a warning, and `release` must still refuse the files.
