# A pause of a restored gate stopped it, but exited with 1

**Found by.** An independent tester (a model).

**How it showed.** During a vendor outage, `policy pause` stored its stop and then reported a failed verification.

**Cause.** The signed pause that follows the stop noticed the rollback, and only an unavailable gate counted as a delay.

**Fix.** A rollback delays the signed pause too, as it does once the gate has halted.

**Test.** `test_pause_of_a_restored_gate_succeeds_without_the_vendor`, which fails without the fix.

**Cost.** None.
