# `vendor rotate-key` from a restored directory succeeded without a site's witnesses

**Found by** an independent tester (a model).

**How it showed.** The directory predated a witness group to which a site had moved. All four of those witnesses were down, and the command exited with 0.

**Cause.** It asked the witnesses that the logs name, but counted majorities only in the directory's groups.

**Fix.** A roster's vendor witnesses count as a group if the directory lists none of them.

**Test.** `test_rotation_of_the_vendor_key_needs_a_majority_of_the_witnesses` in `tests/simulation/test_logged_groups.py`, whose case with a restored directory fails without the fix.

**Cost.** None.
