# A refill of commands dropped the receipt of an earlier release

**Found by.** A model, from a lead in the code, and reproduced in a simulated gate only.

**How it showed.** A backup held an undelivered release, and only commands followed it. The leader crashed during the refill. The next one stored only the mirror's last receipt, which dated the release at the last command.

**Cause.** The deliverer [restored earlier receipts](refill_drops_earlier_receipts.md) only if a release had no attempt ID. A backup's release has one.

**Fix.** It restores them if any leaf from the first undelivered release on has no attempt ID.

**Test.** `tests/unit/gate/test_receipts.py`: `test_refill_of_commands_restores_the_receipt_of_an_undelivered_release`.

**Cost.** A new leader also reads the mirror's pages if its predecessor delivered a release and a later command without committing the receipt. Not measured.
