# A failed delivery confirmed another replica's receipt

**Found by** an independent tester (a model).

**How it showed.** One leader's delivery failed. After the retention had ended, another delivered the entry without its payload, and was down during the next audit. The release was `delivered` for good.

**Cause.** Any journalled delivery that ended at the receipt's size counted as the one that the receipt answered, however old it was.

**Fix.** That delivery must also have the receipt's time, within the clocks' tolerance.

**Test.** `test_failed_delivery_does_not_confirm_the_receipt_of_an_unread_journal` fails without the fix.

**Cost.** None.
