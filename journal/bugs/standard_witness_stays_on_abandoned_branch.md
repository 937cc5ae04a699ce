# A standard witness stays on an abandoned branch

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** Only a standard witness cosigned a checkpoint, which a restore of the gate then lost. The log continued without it. With one of the three other witnesses down, releases stayed pending.

**Cause.** A C2SP witness cosigns only extensions of its tree, and has no request that moves it to another branch.

**Open.** The gate cannot change that. The owner must replace the witness in the roster.

**Test.** `unit/gate/test_standard_witnesses.py`: `test_standard_witness_rejoins_after_an_abandoned_branch`, a strict expected failure.
