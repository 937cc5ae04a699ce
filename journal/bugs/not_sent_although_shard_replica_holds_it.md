# A release that one shard replica held was reported as never sent

**Found by.** An independent tester (a model).

**How it showed.** A delivery reached one shard replica, which then went down, and the gate's leader was restored from a backup. A `proven` audit without warnings said
`not-sent`. The replica returned, and the vendor merged the release while the gate was down.

**Cause.** The [earlier fix](not_sent_after_replica_restore.md) relied on a majority's answer, which omits what a minority holds.

**Fix.** Before it says `not-sent`, an audit asks every replica of the shard.

A delivery that no shard replica stored is [another bug](not_sent_after_unstored_delivery.md).

**Test.** `test_never_sent_is_not_claimed_without_every_shard_replica`.

**Cost.** With a shard replica down, an unsent release is `no-receipt`. An audit that finds an unsent entry makes one more request to each replica. Speed was not measured.
