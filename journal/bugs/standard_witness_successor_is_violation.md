# With standard witnesses, a successor named a stale checkpoint

**Found by.** An independent tester (a model).

**How it showed.** An auditor that had seen the lost entries reported `last-witnessed` from then on.

**Cause.** A standard witness reports a size without a root, and the recovery named only checkpoints whose root it knew.

**Fix.** The successor names the size that halted the log, with a root of zeros. An auditor accepts that root only if the generation ended under a standard witness, and still checks the size. An owner gains nothing: no auditor can check the root of a larger size either.

A recovery also offers its last witnessed checkpoint, or that of the first entry, to each standard witness of the newest roster, even a
lost one. Only those that state a size count towards the quorum. If the gate has no checkpoint of the newest generation, none counts, and
the owner needs `--skip-lost-witnesses`.

**Test.** `test_successor_names_the_size_that_standard_witnesses_claim` in `tests/unit/gate/test_recovery.py`, and `test_successor_names_a_size_without_a_root_only_under_standard_witnesses` in `tests/unit/audit/test_recoveries.py`.
Also `test_successor_needs_a_quorum_of_standard_witnesses` and `test_successor_names_the_size_of_standard_witnesses_in_a_lost_roster`.

**Cost.** An auditor of 0.3.0 that holds exactly that size still reports the violation.
