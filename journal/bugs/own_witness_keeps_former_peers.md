# A site's own witness waited for former peers

**Found by.** An independent tester (a model).

**How it showed.** After an override, the next reboot of the site's mandatory witness stopped all releases.

**Cause.** Only `accept-proposal` updated that witness's `peer_urls`.

**Fix.** `set-witnesses` makes the same edit, and names the file to copy.

**Test.** `test_own_witness_gets_the_new_witnesses_as_peers` in `tests/integration/test_deployment_changes.py`.

**Cost.** None.
