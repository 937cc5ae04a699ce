# A delivered release was reported as never sent

**Found by.** An independent tester (a model).

**How it showed.** The leader delivered a release, failed before the receipt, and was restored from a backup. An audit during the outage said
`not-sent` of a release that the vendor had merged.

**Cause.** A restored journal shows no gap if no audit had read the records that it lost, and the journals alone decided. A delivery that no journal
records did not count as a gap for this purpose either, and a gap was placed at the end of a copy that could itself be behind.

**Fix.** `not-sent` also needs a shard that answered, has lost nothing and lacks the entry, and no version that read it. Every gap now extends to the
first position that the witnesses confirm afterwards. A replica reports a journal that has shrunk and grown again, if the auditor's offset falls
inside a record. Journalling a gap at each reboot was rejected: it would need the owner's signature after every power loss. A request that never
arrived, and whose record was lost unseen, is [another bug](not_sent_after_unstored_delivery.md).

**Test.** `tests/unit/audit/test_journal.py`: `test_never_sent_is_not_claimed_without_the_shard`,
`test_never_sent_is_not_claimed_by_the_first_audit_of_a_replaced_journal`.

**Cost.** While the shard is unreachable, an unsent release is `no-receipt`.
