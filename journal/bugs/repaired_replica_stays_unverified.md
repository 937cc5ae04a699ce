# A repaired bit flip stopped a group with one replica down

**Found** by an independent tester (a model), on real processes. 0.3.0 has it.

**Symptom.** One gate replica was down, and another restarted with a flipped bit in `raft.log`. The leader's copy repaired the entry, but
`release` exited with 75, and the repaired replica said that it was catching up.

**Cause.** Finding a damaged entry drops the replica's verification, and only all members together could restore it.

**Fix.** A replica that was verified when it found the damage is verified again once every damaged entry is repaired in place. Each copy must
have the stored digest, so the log again holds all that the replica acknowledged. A discarded entry, a damaged vote file, or a restart before the
repair still needs all members. Shards are unchanged.

**Tests.** `test_repaired_member_forms_a_quorum_while_another_is_down` and `test_repair_does_not_verify_a_member_that_started_without_a_marker`.
The `node` simulator passed 5,000 seeds. `test_flipped_bit_anywhere_is_detected_and_repaired` counted each loss of verification by the record
that ends it. A repair in place can now precede that record, so for this case the test requires exactly one detection and at most one record.
An independent tester (a model) agreed that it is as strict about detection, repair and contents. It no longer proves that a damaged entry suspends
the verification, but three other tests in its file fail without that. On real processes, a repaired replica stayed unverified after each of eight
further faults, such as a damaged or old vote file, a restore, a reboot or a crash.

**Cost.** No format changes. Speed was not measured; only the repair path changed.
