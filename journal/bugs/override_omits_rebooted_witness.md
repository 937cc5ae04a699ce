# An override dropped the only witness of a lost release

**Found by.** An independent tester (a model).

**How it showed.** The vendor's witnesses were destroyed, the site's own had rebooted, and the gate and the shard were restored. After `gate recover --skip-lost-witnesses` and an override without that witness, a window was noised again.

**Cause.** A rebooted witness refuses the gate's request until its peers reply, and so counted as lost.

**Fix.** Both commands read the present witnesses' stored checkpoints from the owner's machine, which such a witness serves. A checkpoint that the log lacks starts a successor, and the override is refused until then.
The gate could have asked instead, but auditors of 0.5.0 would report that request as a violation.

**Test.** The case `override-omits-a-rebooted-witness` of `tests/simulation/test_recovery_sources.py`.

**Cost.** Up to 5 s in both commands for witnesses that do not answer. A witness that the owner's machine cannot reach still counts as lost.
