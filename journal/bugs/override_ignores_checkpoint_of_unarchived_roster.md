# An override ignores a checkpoint under a roster that the archive lacks

**Found by** the `admin` simulator, in seed 871043. Commits 91098dca and 68b60fdc fail too. It is open.

**How it shows.** Two rotations of replica keys time out, and the gate completes both later. The owner's archive has only the first. After a release, the vendor's witnesses are destroyed, the site's witness is restored, and the gate and the shard are emptied. `gate recover --skip-lost-witnesses` starts no successor, so the release's spend is omitted.

**Cause.** The site's witness refuses the gate until its peers reply, so `fetch_witness_checkpoints` reads it. That function verifies each checkpoint with the archive's newest roster, and drops this one for lack of a replica majority. It ignores the longer chain of rosters in the same reply.

**Why it is open.** A fix must verify that chain, and pass it to the gate and to the successor. That changes which roster branch a recovery selects. No fix was attempted.

**Test.** `test_override_counts_a_checkpoint_under_an_unarchived_roster` in `tests/simulation/test_known_restore_issues.py` is expected to fail.

**Cost.** None, because nothing changed.
