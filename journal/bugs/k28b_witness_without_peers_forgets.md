# An emptied witness without peers served at once

**Found by** an independent tester (a model).

**How it showed.** A witness whose `node.toml` had no `peer_urls` lost its disk, and reported a smaller tree than it had cosigned.

**Cause.** The key defaulted to no peers, so omitting it disabled the catch-up in silence.

**Fix.** The key is required, and the witness does not start without it. An explicit empty list stays valid. Taking the peers from a site's roster was rejected: its owner would choose the URLs to which a vendor's witness connects.

**Test.** `test_configuration_without_peer_urls_is_refused`.

**Cost.** A hand-written configuration without the key needs it before the upgrade.

**Review.** An independent tester (a model) accepted this entry of `EXPECTED_DIFFERENCES` in `tests/upgrade/interface.py`. Run against 0.3.0 without it, the check shows only that the key became required.
No default is safe, 0.3.0 wrote the key into every configuration that it generated, and the changelog has the upgrade step.
