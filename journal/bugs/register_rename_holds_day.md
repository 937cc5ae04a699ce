# Replacing the register cost an attempt

**Found by.** An independent tester (a model).

**How it showed.** An atomic rename while the register was read held the day back.

**Cause.** The register is read like an outcome file, for which a change is an error.

**Fix.** It is listed and read again, up to 10 times. Its anomalies count only for the reading that succeeds.

**Test.** `test_register_that_is_replaced_while_it_is_read_is_read_again`.

**Cost.** None known; not measured.
