# A release in an ended generation is noised again

**Found by.** The `admin` simulator, seed 14005954 (`second-payload`).

**How it shows.** A site starts a successor log and moves to another shard. Its gate, the former shard and the witnesses then lose their disks, and nothing tells
the gate to wait. It releases a window in generation 0, to the former shard. After `gate recover`, it releases that window again, with other noise.

**Cause.** The present shard has the whole successor, so the recovery refills it and starts no further one. `log_branch_spend` charges the forked release to the lifetime cap,
but only a successor closes windows and forfeits a period, and the existing one is older than that release.

**History.** The seed passed before [this fix](earlier_successor_causes_needless_forfeit.md), because a roster that no shard had stored caused another successor.
The shrunk sequence has no such roster, and fails without that fix too.

**Fix.** [An ended generation is final](../recovery-rule.md), so the forked release vetoes, and a second successor closes its window.

**Test.** `simulation/test_recovery_sources.py::test_recovery_closes_a_window_that_a_restored_gate_released_in_an_ended_generation`.
