# A key change waited for a stopped replica

**Found by.** An independent tester (a model), in [the load check](../load-check-0.4.0.md). No release had this bug.

**How it showed.** With a killed follower, `rotate-key log` took 3.6 s against 0.5 s in 0.3.0, and `replace-replica` 5.5 s against 2.4 s. Both held the owner's archive lock meanwhile.

**Cause.** `require_roster_keys` awaited every member's reply. A call to a member without a link is dropped, and fails only at its timeout of 3 s.

**Fix.** The check passes as soon as the replies so far satisfy it, since no later one can change that. It does not call a member without a link, and counts it as absent at once.
With a killed or a hung follower, `rotate-key log` then took 0.5 to 0.7 s in four runs. With a killed one, `replace-replica` took 2.7 s in one run.

**Test.** `test_rotation_does_not_wait_for_a_hung_follower` and `test_key_check_does_not_call_a_member_without_a_link`.

**Cost.** None known. The check still waits for a hung member whose reply decides the result.
