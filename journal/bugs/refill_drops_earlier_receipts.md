# A refill kept only the mirror's last receipt

**Found by.** An independent tester (a model).

**How it showed.** After `gate recover`, a proven audit dated the refilled releases at the mirror's last delivery.

**Cause.** Receipts are stored by increasing size. The refilled checkpoint woke the deliverer, which committed the head's receipt before the page's.
The refill also began at the witnessed size, and so skipped the receipts of entries that a backup held undelivered.

**Fix.** Before the deliverer commits a head's receipt over refilled releases, which have no attempt ID, it reads and commits the earlier receipts.
A site's refill begins at its delivered size. A lock around each page was tried first: it ended the race, but a crash of the leader still lost the receipts.

**Test.** `tests/unit/gate/test_receipts.py`: `test_refill_restores_every_receipt` and `test_next_leader_restores_the_receipts_of_an_interrupted_refill`.

**Cost.** A refill also downloads the entries that it holds without a receipt, and may download its last page twice. Not measured.
