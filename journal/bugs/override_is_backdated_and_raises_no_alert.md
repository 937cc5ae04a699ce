# An override was dated at the previous entry

**Found by** an independent tester (a model).

**How it showed.** `EgressgatePolicyWeakened` never fired for an override that followed five idle days.

**Cause.** Without a witness quorum no time is agreed, so the entry repeats its predecessor's, and reports took that lower bound for its time.

**Fix.** A roster or a stop that repeats a time has `logged_between`, up to the next later entry, its first receipt or the newest cosignatures, and no `logged_at`. The metric takes the upper bound.

**Test.** `test_override_is_not_dated_at_the_previous_entry`. It fails without the fix.

**Cost.** Without a receipt or a later entry, the upper bound grows, so the alert lasts longer.
