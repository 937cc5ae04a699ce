# A roster that nobody could cosign stopped releases

**Found by.** An independent tester (a model).

**How it showed.** After `set-witnesses` with a wrong port, or `rotate-key log` without copying the key, no release left, even after `roster cancel`.

**Cause.** The roster was committed unchecked, and nothing is admitted before its handover.

**Fix.** The leader first completes a TLS handshake with each new witness URL, and asks the replicas for their new keys. It logs nothing if
a quorum would fail. Overrides are exempt, as is a lost roster that a recovery logs again, since every later link must follow it.

A reachable witness with a wrong key, or one that does not admit the site, still needs an override: no request may go to it before a
roster approves it. A linked replica of 0.3.0 is assumed to have its keys.

**Test.** `test_roster_whose_witness_quorum_is_unreachable_is_not_logged`, `test_key_that_no_replica_has_causes_no_election` and
`test_replica_keys_that_a_majority_lacks_are_not_logged`. `test_override_follows_an_unwitnessed_roster_of_the_model_log` now gets its
unwitnessed roster by stopping the old witnesses, and stops the new ones before the override.
`test_roster_with_wrong_keys_for_reachable_witnesses_stops_no_release` is expected to fail.

**Cost.** A hung replica delays a key change by 3 s.

**Review.** An independent tester (a model) agreed that the changed override test is as strict as before: it still fails without
[its fix](bug-model_log_override_blocked.md). The check caused two regressions, for [relays](bug-relayed_leader_refuses_witness_change.md)
and [replacements](bug-uncopied_log_key_blocks_replacement.md).
