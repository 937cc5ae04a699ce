# A leaked vendor key claims a site's origin on another shard

**Found by.** A developer (a model), beside [the other blocked moves](former_vendor_key_blocks_shard_move.md).

**How it shows.** Before the rotation, the key's holder enrols a log with an existing site's origin and another owner key on a shard that the site has never used. After `vendor rotate-key`, `vendor propose --shard` for that site and shard exits with 1 and `roster-fork`. Other shards, and the site's releases, are unaffected.

**Cause.** A shard stores one chain for each origin. The rotation ends the forged log's access, but does not remove its chain.

**Why it is open.** No fix was built. Replicas merge a log's state by the longer chain, so a replica that ignored the forged one because of its `revocations.json` would diverge from a peer without that file. A fix needs a replicated record that removes a log and its mirrors, which 0.5.0 replicas cannot decode.

**Test.** `test_former_vendor_keys_claim_of_an_origin_blocks_no_move` in `integration/test_leak_responses.py` is a strict expected failure.
