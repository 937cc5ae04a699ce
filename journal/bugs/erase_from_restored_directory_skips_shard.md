# An erasure and a revocation from a restored directory skipped a newer shard

**Found by.** An independent tester (a model).

**How it showed.** The vendor's directory was restored from before `vendor add-shard`. `remove-site --erase` exited with 0 while the site's present shard kept
every payload. `revoke-certificate operator` skipped that shard too.

**Cause.** Both asked only the shards of `operator.toml`.

**Fix.** `admin/site_services.py` takes the shards from the logs: those of each enrolment and chain that a known shard holds, and, for a site that only the last
version names, from its witnesses. A present shard that the directory lacks must confirm, or the command exits with 75. A former one, and one that was deleted
from `operator.toml`, is asked for 5 s and named in a warning. A site that joined the newer shard, and that no version has merged, is in no source;
`rebuild-registry` cannot find it either.

**Test.** `simulation/test_logged_groups.py`: the tests of a restored directory and of a silent shard, which fail without the fix. One replaces the expected
failure of the revocation.

**Cost.** Each of these commands reads every shard's inventory and chains. A retired shard that a roster names adds 10 s.

## A shard whose sites no version has merged

The model log now keeps one vendor-signed enrolment for each shard, in the setting `used-shards/1`. `vendor enrol` and `vendor propose` record it before a site can learn of that shard, and each rebuild of the registry records the shards of earlier releases.
The commands read those shards too. The signature keeps a stolen operator's certificate from inventing a shard, which would block its own revocation.

**Test.** The former expected failure in `simulation/test_logged_groups.py`, and the test after it. **Cost.** One new endpoint, `/v1/used-shards`, and one request in each of those commands. A model log of 0.5.0 records nothing.
