# An accepted proposal restored witnesses that the owner had replaced

**Found by.** An independent tester (a model).

**How it showed.** An owner accepted a move to another shard, and later replaced the vendor's witnesses with `roster set-witnesses`. The proposal was pending again, and accepting it or any later one put the former witnesses back.

**Cause.** A proposal describes a target, and is pending whenever the roster differs from it. `vendor propose` took the earlier proposal's witnesses for a pending move, and kept them.

**Fix.** A proposal changes no witness if it would bring back a key that has left the site's roster. `vendor propose` neither keeps nor proposes such a key. An epoch in the proposal was rejected, because sites of 0.5.0 refuse unknown fields.

**Test.** `test_proposal_does_not_undo_the_owners_change_of_witnesses` in `integration/test_stale_proposals.py`.

**Cost.** A site returns to a former group only with `roster set-witnesses`. `vendor propose --witness-group` says so, and exits with 3. A site of 0.5.0 sees the outdated proposal until the next `vendor propose`.
