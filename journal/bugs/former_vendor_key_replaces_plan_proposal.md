# A former vendor key replaced the plan proposal

**Found by** an independent tester (a model).

**How it showed.** After `vendor rotate-key`, a proposal that only the former key had signed hid the vendor's own.

**Cause.** A shard accepted the signature of any key that the vendor had ever had.

**Fix.** It requires the newest key's. The operator's commands no longer copy an earlier proposal to a shard that lacks it.

**Test.** `test_former_vendor_key_proposes_no_plan` in `tests/integration/test_leak_responses.py` fails without the fix.

**Cost.** A proposal from before a rotation reaches a new or restored shard only once it is repeated, which the rotation's steps already ask for.
