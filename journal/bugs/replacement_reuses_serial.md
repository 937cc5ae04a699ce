# A replacement after a cancelled one revoked nothing

**Found by.** An independent tester (a model).

**How it showed.** After `roster cancel`, `replace-replica` exited with 0, and the cancelled copy rejoined the gate and received un-noised totals.

**Cause.** The new serial was the roster's plus one, which the cancelled replacement already had. Rotations had the same fault: a cancelled one's key file was used again.

**Fix.** Each serial is recorded before it is issued, and the next one exceeds the record, the present certificate and the roster. A rotation takes an unused file name. It never overwrites the cancelled key, which the log may have committed after all.

**Test.** `test_replacement_revokes_the_certificate_of_a_cancelled_one` and `test_rotation_does_not_reuse_the_key_of_a_cancelled_one` in `tests/integration/test_interrupted_commands.py`.

**Cost.** The new file `log/serials.json`, at format 1.
