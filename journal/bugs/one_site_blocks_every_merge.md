# One site blocked every merge

**Found by.** An independent tester (a model).

**Symptom.** A site delivered 22 successor logs with a roster chain of 7 MiB. Every merge then exited with 75, even with `--exclude-site`.

**Cause.** The shard's reply repeats the chain for each generation, and exceeded the 128 MiB that a client reads.

**Fix.** A shard refuses a roster that takes a log's chains beyond 16 MiB. For several such sites, and for what is already stored, it omits the
largest sites until the reply fits 64 MiB, as it omits a site whose replicas have diverged.

**Test.** `test_long_roster_chains_are_refused_and_hide_no_other_site`.

**Cost.** A new limit, which rosters of 2 kB reach after about 130 successor logs.

With the script's records stored by a shard of 0.3.0, a merge after the upgrade took 8 s and used the other site. As for any deferred site,
`--exclude-site` is refused while the omitted site's releases cannot be read.
