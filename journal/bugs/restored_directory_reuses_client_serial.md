# A restored directory revoked nothing, because it issued a serial again

**Found by.** An independent tester (a model).

**How it showed.** `revoke-certificate releaser --prepare` issued serial 1, and the directory was then restored. That certificate leaked. The next revocation
exited with 0 and set the minimum to 1, so the leaked certificate still released.

**Cause.** The next serial came from the chain and the directory, which both lack a prepared one. `roster replace-replica --prepare` had the same gap.

**Fix.** Every serial is at least the time in milliseconds, as those of `node move` already were. An owner whose restored certificate is revoked takes the
minimum from the refusal, in place of up to 1,024 attempts.

**Test.** `unit/provision/test_addresses.py::test_restored_directory_issues_a_serial_above_those_that_it_has_lost`, which fails without the fix. Four assertions
that expected serial 1 now expect the certificate's own serial, or one above 0.

**Cost.** Serials have 13 digits. After a restore, the administrator's clock must not be earlier than it was at the lost command.

An independent reviewer (a model) found that the tests that expected serial 1 are as strict as before, because each compares the certificate's own serial or shows which members were replaced, and the pinned clock keeps the simulated conflict.
