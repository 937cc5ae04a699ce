# A lost roster blocked the move of a witness

**Found by.** An independent tester (a model).

**How it showed.** A restore lost a roster that the owner had archived and no witness had seen, and the site's mandatory witness moved. `gate recover` always
exited with 75, and `node update-roster` and an override with 2, so releases stayed pending. Version 0.3.0 refuses both changes too.

**Cause.** Logging the lost roster again needed the witness at its old URL, and the roster with the new URL must follow the lost one.

**Fix.** The leader keeps the owner's chain from a failed `gate recover`. If it has no witness quorum, and the owner's next roster changes only witness URLs or is an override, it first
commits the one missing link without witnesses. The mirror must show no lost entry, and nothing is signed before the rollback check.

**Test.** `test_new_witness_url_follows_a_roster_that_a_restore_has_lost`.

**Cost.** After a change of leader between the two commands, both must be run again.
