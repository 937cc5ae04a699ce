# Refused roster chains stayed in memory

**Found by** an independent tester (a model).

**How it showed.** 100 refused `/v1/add-roster` requests added 680 MiB to a witness.

**Cause.** The cache of verified chains held 131,072 entries of any size, and every prefix. The caches of plans, schedules, keys and key names were also bounded by count.

**Fix.** All five are bounded by the bytes of their arguments, and a chain's prefixes are not cached. The script now adds 185 MiB. Caching only accepted chains was rejected, because the model log accepts any extension that an owner signs.
A chain's first link names the site that pays for the CPU time of the other links, on witnesses, shards and the model log.

**Test.** `tests/unit/test_caching.py` and `test_forks_from_an_unauthorised_signer_are_charged_to_their_site`.

**Cost.** A cache hit runs in Python instead of C. Throughput was not measured.
