# With mostly standard witnesses, a restored shard served a revoked key

**Found by.** An independent tester (a model).

**How it showed.** Three of a site's four witnesses were standard. After a rotation of the auditor's key and a restore of the shard, the former key read the payloads, with every node up.

**Cause.** [The check for missed revocations](restored_vendor_serves_revoked_key.md) asked no witness unless those that hold rosters met every quorum.

**Fix.** It always asks them. Where they cannot meet every quorum, one owner-signed roster that drops the key is enough to refuse it.

A replica that has recorded a possible loss, which is a restore or a majority's reboot, also refuses such a site's auditor keys until one witness lists them, a later checkpoint arrives, or the operator runs `vendor confirm-rosters`.
A restart of the processes is no loss, so it ends no audit.

**Test.** `unit/aggregator/test_standard_witness_revocations.py`. Its restore was a restart of the processes, which no restore resembles, and is now a reboot.

**Cost.** For such a site, one round to its other witnesses for each key and minute. If none of them answers after a loss, its audits are incomplete until its next entry.

**Still open.** Two refusals would cost more than they protect, and their tests are expected to fail.

- A replica's key is served. With a refusal, `gate recover` of a site with only standard witnesses timed out after its shard's restore (`test_regained_entries_are_not_charged_again`).
- A closed or removed site's keys are served. It gets no later checkpoint, so after one power failure it would need the operator after every restart.

Standard witnesses could show that the mirror is short, but `outbound.ca_file` does not let a shard reach them.
