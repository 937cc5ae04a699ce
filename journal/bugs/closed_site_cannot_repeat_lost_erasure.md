# A closed site of format 1 cannot repeat a lost erasure

**Found by.** An independent tester (a model), with the `admin` simulator.

**How it showed.** A site activated format 3 and erased releases. Everything but the model log was restored to format 1, and the owner closed the site. Each merge then deferred it and asked for `policy erase`, which was refused, as was `policy activate-format`.

**Cause.** Only an erasure repeated a lost erasure, and a closed log can activate no format.

**Fix.** If the shard shows a closed log without erasures, a merge asks for a withdrawal of that range instead. It warns that only the vendor can delete the payloads. An open site must still erase.

**Test.** The two tests of a closed site in `tests/simulation/test_lost_erasures.py` fail without the fix.

**Cost.** One more request to the shard for a site that lacks a registered erasure.
