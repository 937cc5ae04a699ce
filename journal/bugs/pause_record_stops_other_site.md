# One site's pause stopped another site

**Found by.** An independent tester (a model).

**How it showed.** Two releasers had their `ca_file` in one directory. After the first site was paused, the second site's release stopped
its own gate and exited with 3. With 0.3.0 it is delivered.

**Cause.** The record of a pause named no site, so the other gate took it for a stop that it had lost.

**Fix.** The file's name holds a digest of the site's trust anchor. `replica-serials.json` had [the same fault](serials_file_shared_between_sites.md).

**Test.** `test_releaser_stores_a_pause_until_it_sees_the_resume`.

**Cost.** None. No released version wrote the former name.
