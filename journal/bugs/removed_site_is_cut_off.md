# The end of an overlap cut off a removed site

**Found by.** An independent tester (a model).

**How it showed.** After `vendor remove-site` and a new authority, `vendor end-overlap` succeeded without `--cut-off-sites`, although the removed site trusted only the old authority. That site may still audit, withdraw, erase and revoke.

**Cause.** The command left removed sites out of those that depend on the old authority.

**Fix.** They count like any other site. They see the authority's proposal, and can accept it.

**Test.** `test_overlap_does_not_end_unnoticed_for_a_removed_site` in `integration/test_vendor_authority.py`.

**Cost.** A site that has retired its gate never accepts, so every later `vendor end-overlap` needs `--cut-off-sites`.
