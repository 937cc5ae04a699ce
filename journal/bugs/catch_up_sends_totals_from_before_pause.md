# Totals that were read before a pause left after the resume

**Found by.** An independent tester (a model). Version 0.3.0 has it too.

**How it showed.** `releaser serve` was catching up two days while the witnesses were down. The owner paused, removed 60 of 100 units from the
register and resumed. The second day left with 100 units. So did a single day whose releaser was suspended at the send time.

**Cause.** The scheduler checked the ledger once, 1 s before the send time. The gate rejected the later request as
[outdated](refused_release_leaves_later.md), but the client sent the same totals again under the new policy version.

**Fix.** `pin_policy` makes each request state the position of the ledger that was checked. A 503 with a later position ends the request, and the
remaining days wait for the next attempt. `egressgate release` had the same fault during its reading; with a `unit_register` it now reads again, as
after a new plan. Another check of the ledger before each day was rejected: it covers neither a request that is retried nor a suspended process.

**Test.** `test_pause_and_resume_after_the_last_check_cause_another_reading` and `test_manual_release_reads_the_register_again_after_a_pause`.

**Cost.** Any command of the owner between the last check and a day's commit delays that day by one retry interval. With a register, `release` reads
the ledger once more, repeats its reading after any command, and exits with 75 if that happens three times. Not measured. No format changes.
A leader of 0.3.0 ignores the header, so the fix needs an upgraded gate.
