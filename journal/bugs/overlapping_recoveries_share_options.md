# Overlapping recoveries share their options

**Found by.** A lead of an independent tester (a model), which a developer (a model) reproduced.

**How it showed.** Two of four witnesses hung. A plain `gate recover` ran beside one with `--skip-lost-witnesses`, from a copy of the owner's directory. The second exited with 75, and was told to pass that option.
The plain one started no successor. A later run recovered the log, and the audit passed.

**Cause.** The leader keeps the options of its last refill request, because the later requests of a recovery do not carry them. The archive's lock excludes only runs in one directory.
By reading, a plain run can likewise omit the quorum of the witnesses' tree lists; that was not seen.

**Open.** A fix needs the option in the requests for a predecessor, a successor and a comparison, two of which 0.5.0 also serves. None was attempted.

**Test.** `test_recovery_keeps_its_options_beside_another` is expected to fail, and passes without the overlap.
