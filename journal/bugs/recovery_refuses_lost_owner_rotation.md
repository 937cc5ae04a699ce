# `gate recover` had no safe way past a lost rotation of the owner's key

**Found by.** The `admin` simulator. It was a known issue.

**How it showed.** A restore lost the rotation, and the owner changed the roster with the former key. With the newer archive, the command exited with 1. Its advice, an older archive, dropped that archive's withdrawals and made the former key current again.

**Cause.** [No source tells this history from a theft](../undecidable-owner-rotation.md), and the owner could not state which it was.

**Fix.** The command still refuses by default. It now lists what the gate's branch changes, and `--accept-branch` with that branch's digest adopts it. The existing rule for an abandoned archive branch then repeats the rotation, and a successor repeats any lost command.

**Test.** `test_owner_accepts_a_branch_that_lost_the_rotation_of_their_key` in `tests/simulation/test_restored_groups.py`. The simulated owner now passes the option instead of replacing the archive.

**Cost.** The former key signs once more, so the owner needs it from a backup.
