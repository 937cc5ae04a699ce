# A payload that never left was reported as delivered and stored

**Found by** an independent tester (a model).

**How it showed.** A release was erased while the shard was down. Its event counted it as stored.

**Cause.** A receipt also passes an erased or declined payload, and reports excepted only lost ones.

**Fix.** Such a release is `unconfirmed`, unless a version, the order of the times or a journal shows its arrival. Events use the report's rows, and a repeated `release` warns that its receipt proves no delivery.

**Test.** `test_file_that_is_erased_during_its_upload_is_not_delivered` and `test_inline_payload_that_the_gate_omitted_is_not_delivered`. They fail without the fix.

**Cost.** `delivery` has a new value. The `admin` simulator accepts it only for a release that its oracle knows to be erased or declined.

**Review.** An independent reviewer (a model) found the simulator's `_check_deliveries` looser in two ways, and restored it: a payload that was logged as lost passed without a cause if its row stayed `delivered`, and a removal excused payloads that a shard had already kept.
