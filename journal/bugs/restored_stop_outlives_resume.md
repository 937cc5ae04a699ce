# A restored stop outlives the resume that ended it

**Found by.** An independent tester (a model).

**How it showed.** A backup held a stop without its signed pause. After a restore, `gate recover` refilled the pause and the resume, and exited with 0 without
`is_stopped`. Releases were refused.

**Cause.** Only the submission of a held pause ends a stop. `gate recover` reported only a stop that it had repeated itself.

**Fix.** `gate recover` reports every stop that is in force, and names `policy resume`.

**Still open.** The stop stays. Ending it at a refilled resume was considered and not built: a stop has no log position, and a repeated stop keeps the first one's record. So the
restored stop cannot be told from one that followed the resume, and `test_recovery_restores_a_stop_that_every_replica_lost` needs that one to survive the refill.
An archive without a stop is no proof either, because a stop needs only the owner's certificate, and may come from another machine.

**Test.** `test_recovery_reports_a_restored_stop_that_a_refilled_resume_had_ended` in `tests/faults/test_stop.py`. Its second case is an expected failure.

**Cost.** One more request in `gate recover` if the gate is paused.
