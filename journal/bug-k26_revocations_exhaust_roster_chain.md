# After 255 roster changes nothing can be revoked (open)

**Found by.** An independent tester (a model).

**How it showed.** After 255 revocations, a further one, a rotation and a successor were all refused.

**Cause.** Every change is one link of a chain, which each request carries whole and which every verifier limits to 256 links.

**Fix.** None yet, and none was built. Raising the limit in the gate alone would stop the site: witnesses, shards and auditors of 0.3.0 refuse a longer chain, and the gate would have committed it by then. A higher limit therefore needs an activation that all of them confirm, and must fit the 2 MiB that a request allows for its chain.

**Test.** The expected failure in `tests/unit/ledger/test_chain_length.py`.

**Cost.** None so far.
