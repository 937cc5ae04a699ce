# Followers of 0.3.0 block a witness move that the leader cannot reach

**Found by.** An independent tester (a model).

**How it showed.** Both followers ran 0.3.0, the leader's proxy refused connections, a roster change waited for the site's lost witness, and that witness moved.
`node update-roster` exited with 75, and releases stayed pending. Without the waiting change, or with one follower upgraded, the move succeeded.

**Cause.** [The leader transfers its leadership](pending_handover_blocks_relayed_move.md) only to a follower that reports a connection to the new URL.
A follower of 0.3.0 refuses that call, and can neither relay to an unlogged URL nor finish the handover as leader.

**Fix.** None is possible in the new version. The handover needs a request to the new URL, and only the followers have an outbound path. The code of 0.3.0 relays only to the URLs
of its last two logged rosters (`create_relay_client`), and refuses to apply a further roster before the handover (`_apply_roster_change`). Its one exception is an override, which only
the owner can sign. Upgrade a follower, or repair the leader's outbound path.

**Test.** `test_new_witness_url_that_only_followers_of_0_3_0_reach_completes_the_previous_handover` is expected to fail.
