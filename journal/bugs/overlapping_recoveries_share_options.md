# Overlapping recoveries shared their options

**Found by.** A lead of an independent tester (a model), which a developer (a model) reproduced.

**How it showed.** Two of four witnesses hung. A plain `gate recover` ran beside one with `--skip-lost-witnesses`, from a copy of the owner's directory. The second exited with 75, and was told to pass that option.
In the other order, the plain run started a successor without a quorum of the witnesses' tree lists. A run that could not read a former shard also removed that shard's branch from another run's successor, and so its spend.

**Cause.** The leader kept the options and the branches of its last refill, because the later requests of a recovery did not carry them. The archive's lock excludes only runs in one directory.

**Fix.** Options apply only to the request that has them, and the requests for a predecessor and a comparison carry `skips_lost_witnesses`. A refill that cannot read a shard keeps the branches that an earlier one in that term read there.

**Test.** `unit/gate/test_overlapping_recoveries.py` and `simulation/test_overlapping_recoveries.py`, whose three tests failed without the fix.

**Cost.** One more request to a leader of 0.5.0, which rejects the new field. That leader still shares options, and a command of 0.5.0 still gets `--skip-lost-witnesses` from an overlapping run.
