# One flipped bit stopped a shard while another replica was down

**Found by.** An independent tester (a model).

**How it showed.** With one replica down, a damaged record on another left every site's releases `logged`.

**Cause.** A replica with a damaged record became unverified, and verification needs every member.

**Fix.** The replica keeps the state that it had when it found the damage. Once a peer has given all of that back, the replica holds everything that
it acknowledged, and is verified again. For a key with a conflict or an advance chain, only equal heads count. If no running peer has the record, it
waits for every member as before.

That first fix failed once in a run of the script on a busy machine, whose logs were not kept. Reading showed two gaps, and the simulator reproduced both: nothing
woke the check if a peer sent the record unasked, and a second read of the record forgot the former state. Both are closed
(`test_damaged_record_that_a_peer_sends_unasked_verifies_the_member`).

**Test.** `test_damaged_record_needs_only_a_member_that_has_it`. Its first case fails without the fix, and its second requires the wait.

**Cost.** None.
