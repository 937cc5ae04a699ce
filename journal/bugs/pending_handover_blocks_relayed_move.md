# A leader without an outbound path never finished a witness move behind a pending roster

**Found by.** An independent tester (a model).

**How it showed.** The leader's proxy refused connections, a roster change waited for the site's lost witness, and that witness moved.
`node update-roster` exited with 75, and releases stayed pending.

**Cause.** [The pending handover needs the new URL](pending_roster_blocks_witness_move.md) before its roster is logged, and followers relay only to logged URLs.

**Fix.** The leader transfers its leadership to a follower that has connected to the new URL, and the command's retry goes there. Followers relay to no further destination.

**Test.** `test_new_witness_url_that_only_followers_reach_completes_the_previous_handover`.

**Cost.** One change of leader. A follower of 0.3.0 is not chosen, because it could not finish the handover either.
