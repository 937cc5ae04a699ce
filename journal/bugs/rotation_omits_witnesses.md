# `vendor rotate-key` succeeded while the witnesses lacked the new key

**Found by.** An independent tester (a model).

**How it showed.** The witnesses did not get `revocations.json`. The command exited with 0, and they admitted a site of the old key and refused one of the new
key.

**Cause.** Only the shards and the model log were asked.

**Fix.** A witness lists its vendor keys at `/v1/vendor-keys`. The command exits with 75 while one answers without the new key, or while half of a group in use
is silent. Any other silent witness is named in a warning.

**Test.** `simulation/test_logged_groups.py`: `test_rotation_of_the_vendor_key_needs_a_majority_of_the_witnesses`, and the count of named nodes in
`integration/test_vendor_key.py`. Both fail without the fix.

**Cost.** A new endpoint, so the witnesses must run 0.6.0 first. The administrator's machine needs a route to them.

An independent reviewer (a model) found that the count of 10 named nodes is stricter than that of 6.
