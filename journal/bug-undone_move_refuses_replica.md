# Peers refused the only copy of a replica after a restore undid its move

**Found by.** An independent tester (a model).

**How it showed.** A replica was moved with `--disk-destroyed`, its machine returned, and the owner unpacked the earlier backup. A peer that was
later reinstalled refused that replica, and so never became ready. Version 0.3.0 was not affected.

**Cause.** `tar` deletes no file, so the peers' `tls/destroyed-copies` outlasted the move.

**Fix.** A line names the copy's old address, and counts only while the peer's `node.toml` has another. A witness that has been fenced stays so, because another copy has
run with its key; its error now says how to move it back.

A move that keeps the address still fences without that condition, also when a finished command is run again. That run has the same inputs as one after a second
loss behind one DNS name, where two copies could vote twice. Following its printed steps, or moving the node again, ends the refusal.

**Test.** `test_peer_links_with_a_replica_whose_move_a_restore_has_undone` and `test_fenced_witness_runs_again_after_a_move_back_to_its_machine`.

**Cost.** The old copy is no longer refused once a member of its group moves to its address.
