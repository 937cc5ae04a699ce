# A removed site could not erase after two witness replacements

**Found by.** A lead of an independent tester (a model), which a developer (a model) reproduced.

**How it showed.** The vendor removed a site, and replaced two of four witnesses, with `vendor propose` after each. The owner saw no proposal, and `policy erase` exited with 75.

**Cause.** `vendor propose` skipped every removed site, although such a site needs a witness quorum to withdraw, erase and revoke.

**Fix.** Without `--site`, it also proposes to a removed site whose roster has a former key or URL of one of the vendor's witnesses.

**Test.** `test_removed_site_erases_after_two_witness_replacements`, on real processes.

**Cost.** The command also reads the rosters of removed sites. `fleet proposals` still omits them, and a site is skipped if the vendor has deleted the key or shard that its proposal needs.
