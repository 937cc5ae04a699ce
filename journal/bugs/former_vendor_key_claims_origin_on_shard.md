# A leaked vendor key claimed a site's origin on another shard

**Found by.** A developer (a model), beside [the other blocked moves](former_vendor_key_blocks_shard_move.md).

**How it showed.** Before the rotation, the key's holder enrolled a log with an existing site's origin and another owner key on a shard that the site had never used. After `vendor rotate-key`, `vendor propose --shard` for that site and shard exited with 1 and `roster-fork`.

**Cause.** A shard stores one chain for each origin. The rotation ended the forged log's access, but did not remove its chain.

**Fix.** A replica drops a chain that its `revocations.json` does not admit when an admitted first link of that origin arrives, from the operator or a peer. It uses the record that drops a minority's links, so no format changes.
A replica that was down, or lacks the file, follows the majority as after any fork.

**Test.** `test_former_vendor_keys_claim_of_an_origin_blocks_no_move` in `integration/test_leak_responses.py`, and `unit/aggregator/test_claimed_origins.py`.

**Still open.** If the forged log has delivered entries or erasures, the command exits with 3 and advises another shard. Erasure facts name only the origin, and replicas keep their union.
One replica or backup that still had the thief's would erase the site's payloads, and a dropped mirror would accuse the site of a fork. Telling them apart needs a new format of those records.
`test_claim_with_entries_blocks_no_move` is expected to fail.

**Cost.** None.
