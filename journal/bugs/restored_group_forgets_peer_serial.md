# A restored gate forgets a replaced peer's minimum serial

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** A gate was restored to before `roster replace-replica`. A replica's minimum serial for that member was 0 until `gate recover`. The simulator has no TLS, so no handshake with the replaced certificate was tried.

**Cause.** A peer port gets its minimum serials from the replica's own log, and from `peer_serials`, which only `node move --disk-destroyed` sets.

**Open.** No fix was tried, because it was reproduced just before the release. The replicas would have to apply the rosters that the witnesses or the shard report.

**Test.** `simulation/test_known_restore_issues.py`: `test_restored_gate_keeps_the_minimum_serial_of_a_replaced_peer`, a strict expected failure.
