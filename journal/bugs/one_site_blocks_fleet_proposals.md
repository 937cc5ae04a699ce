# One site's roster stopped `vendor propose` for the whole fleet

**Found by.** An independent tester (a model).

**How it showed.** An owner logged a fifth witness under a name of the vendor's that the vendor does not run. `vendor propose` then exited with 1 and proposed nothing to any site, also after `vendor remove-site`.

**Cause.** Four witnesses cannot replace five, and that error ended the loop over the sites.

**Fix.** Without `--site`, the command skips that site, warns, and lists it in `refused_sites`.

**Test.** `test_added_witness_hides_no_proposal_and_fails_no_fleet_proposal` in `integration/test_stale_proposals.py`.

**Cost.** A restored directory that lacks a site's witness group now warns and exits with 0.
