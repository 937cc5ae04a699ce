# A first `node move --disk-destroyed` was refused as a repeat

**Found by.** An independent tester (a model), as a lead that a script then confirmed.

**How it showed.** A move that kept the replica's address exited with 3, "already moved". It did so if a peer had been moved and its directory was absent, or if a restore had undone an earlier move and the replica was then replaced.

**Cause.** [The check for a repeat](undone_move_refuses_replica.md) took every line that the remaining peers share for an earlier copy of this replica.

**Fix.** It ignores the lines that the replica lists itself, and those that name its present address.

A replica whose own move is still in force, or kept its address, must take another port for the next one, even after a replacement. The refusal says so.

**Test.** `test_move_of_a_peer_without_a_directory_is_not_taken_for_a_repeat` and `test_move_after_an_undone_move_and_a_replacement_is_no_repeat` in `tests/unit/provision/test_addresses.py`.

**Cost.** None.
