# A roster that nobody could cosign stopped releases

**Found by.** An independent tester (a model).

**How it showed.** After `set-witnesses` with a wrong port, or `rotate-key log` without copying the key, no release left, even after `roster cancel`.

**Cause.** The roster was committed unchecked, and nothing is admitted before its handover.

**Fix.** The leader first completes a TLS handshake with each new witness URL, and asks the replicas for their new keys. It logs nothing if
a quorum would fail. Overrides are exempt, as is a lost roster that a recovery logs again, since every later link must follow it.

A linked replica of 0.3.0 is assumed to have its keys.

**Wrong keys.** The gate may send no request before a roster approves its destination, and audits report one as a violation. So the command checks the keys itself, before
anything is signed (`admin/witness_keys.py`). It sends each new witness an empty `/v1/report`, whose refusal the witness signs. A valid query was rejected as the probe: it waits for a catch-up,
and would give the log's origin to a mistyped URL. Another key, another key name or a 404 gives exit code 2.

**Left open, until [rosters got their own request](../roster-delivery.md).** The check refuses only on a reply, because the administrator's machine need not reach the witnesses. A standard witness signs nothing but a checkpoint, which only the gate may
offer. Wrong keys of those two kinds, and a witness that does not admit the site, still need an override. Nothing is lost meanwhile.

**Test.** `test_roster_whose_witness_quorum_is_unreachable_is_not_logged`, `test_key_that_no_replica_has_causes_no_election` and
`test_replica_keys_that_a_majority_lacks_are_not_logged`. `test_override_follows_an_unwitnessed_roster_of_the_model_log` now gets its
unwitnessed roster by stopping the old witnesses, and stops the new ones before the override.
`test_wrong_witness_key_or_url_changes_nothing` covers the command. `test_roster_with_wrong_keys_for_reachable_witnesses_stops_no_release` submits the roster without that check, and is expected to fail.

**Cost.** A hung replica delays a key change by 3 s, and a silent new witness delays `set-witnesses` by a timeout of 5 s. A witness that keeps its URL must run with its new key before the change.

**Review.** An independent tester (a model) agreed that the changed override test is as strict as before: it still fails without
[its fix](model_log_override_blocked.md). The check caused two regressions, for [relays](relayed_leader_refuses_witness_change.md)
and [replacements](uncopied_log_key_blocks_replacement.md).
