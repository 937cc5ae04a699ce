# `site close` did not name the quota that delayed its bundle

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** The shard refused a payload file for the site's quota. `site close` closed the site, and exited with 75 and "its audit or a receipt is outstanding".

**Cause.** The final bundle needs a receipt for the whole log, which is right: the vendor still lacks a release. The command did not ask the gate why none came.

**Fix.** After its timeout, the command adds the leader's reason. A higher quota, or an erasure of that release, ends the wait.

**Test.** `faults/test_shard_files.py`: `test_full_quota_delays_only_the_final_bundle_and_names_itself`, on real processes. It also shows that a change of witnesses does not wait.

**Cost.** The command can exceed its timeout by 1 s.
