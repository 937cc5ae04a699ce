# `--skip-lost-witnesses` started a successor for an abandoned tree

**Found by** the `admin` simulator, seed 13009598, as `log-forked`.

**How it showed.** A command reached one witness, and a restore lost it. The other witnesses cosigned another entry at its index. The gate was then restored to before both, and the owner passed `--skip-lost-witnesses` although every witness answered.
The shard refilled the whole log, but the command started a successor, which forfeited the period's budget. No entry was lost, and no window was noised twice.

**Cause.** With that option, the owner's machine [reads the witnesses itself](override_omits_rebooted_witness.md). It took any tree that was larger than the gate's for a loss, and measured the gate before the refill.

**Fix.** It omits a minority's tree if a quorum holds one that is at least as large. The gate has the same rule. A minority's larger tree still counts, because the other witnesses may have been restored.

**Test.** `skipping-witnesses-ignores-a-tree-that-their-quorum-replaced` in `simulation/test_recovery_sequences.py`, whose steps failed without the fix.

**Cost.** The command verifies the cosignatures of up to two notes for each witness.
