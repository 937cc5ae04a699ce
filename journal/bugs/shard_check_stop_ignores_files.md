# A shard's `check-stop` counted a replica that was still copying its files

**Found by.** An independent tester (a model).

**How it showed.** It was a lead from reading the code. In the simulator, `check-stop` agreed to stop a second replica while an emptied one had no payload file yet.

**Cause.** It asked only whether each peer was verified, which covers records and not files.

**Fix.** A peer also counts as unavailable until it has copied the files that the others have, as for `/readyz`. A peer of 0.5.0 gives an empty answer, and counts as before.

**Test.** `simulation/test_unknown_files.py`: `test_no_replica_may_stop_while_an_emptied_one_copies_its_files`. It failed without the fix.

**Cost.** One more request to each peer.
