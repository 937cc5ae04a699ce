# A restored gate forgets a replaced peer's minimum serial

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** A gate was restored to before `roster replace-replica`. A replica's minimum serial for that member was 0 until `gate recover`. The simulator has no TLS, so no handshake with the replaced certificate was tried.

**Cause.** A peer port gets its minimum serials from the replica's own log, and from `peer_serials`, which only `node move --disk-destroyed` sets.

**Open.** A prototype applied the serials of each chain that `MissedRosters` learns. The test still failed: a replica asks only while it serves a client. After `policy show` and a release, one of the three replicas had the serial.

Polling from every replica was rejected on paper. A minimum serial never falls while a process runs, so an unlogged link at one witness could disconnect a healthy member. A replica whose directory is restored too has the replaced certificate, and a majority may need it for the owner's stop. The peer port is also open before any witness answers, and waiting would make the gate's quorum depend on the vendor.

**Test.** `simulation/test_known_restore_issues.py`: `test_restored_gate_keeps_the_minimum_serial_of_a_replaced_peer`, a strict expected failure.
