# A stop check counted a site's own witness as down

**Found by.** An independent tester (a model).

**How it showed.** After one site added an optional witness, `node check-stop` exited with 3 on every witness of the vendor.

**Cause.** A witness queries only its peers, and counted every other witness as unavailable.

**Fix.** If the verdict depends on another operator's witness that it cannot query, the command exits with 75 and names that witness. A definite
shortfall of any log takes precedence.

**Test.** `test_verdict_that_depends_on_a_sites_witness_is_unknown`, which fails without the fix.

**Cost.** The vendor cannot reach into a site, so with such a roster the answer stays unknown.
