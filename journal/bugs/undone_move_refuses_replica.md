# Peers refused the only copy of a replica after a restore undid its move

**Found by.** An independent tester (a model).

**How it showed.** A replica was moved with `--disk-destroyed`, its machine returned, and the owner unpacked the earlier backup. A peer that was
later reinstalled refused that replica, and so never became ready. Version 0.3.0 was not affected.

**Cause.** `tar` deletes no file, so the peers' `tls/destroyed-copies` outlasted the move.

**Fix.** A line names the copy's old address, and counts only while the peer's `node.toml` has another. A witness that has been fenced stays so, because another copy has
run with its key; its error now says how to move it back.

Running a finished move again also fenced the healthy copy. That run has the same inputs as one after a second loss behind one DNS name, where two
copies could vote twice, so it may neither fence nor succeed without a fence. It now exits with 3 and changes nothing; a move to another port still fences.

**Test.** `test_peer_links_with_a_replica_whose_move_a_restore_has_undone`, `test_repeat_of_a_finished_move_does_not_fence_the_new_copy` and `test_fenced_witness_runs_again_after_a_move_back_to_its_machine`.

**Cost.** The old copy is no longer refused once a member of its group moves to its address. The repeat exited with 0 in 0.3.0.

An independent tester (a model) agreed that the script may accept exit code 3 for the repeat: it still requires three ready replicas, and fails without the refusal.
The load check's `apply_move` is as strict as before: it accepts only the refusal that shows the address to be the requested one, and retries every other.
