# A refill kept only the mirror's last receipt

**Found by.** An independent tester (a model).

**How it showed.** After `gate recover`, a proven audit dated the refilled releases at the mirror's last delivery.

**Cause.** Receipts are stored by increasing size. The refilled checkpoint woke the deliverer, which committed the head's receipt before the page's.
The refill also began at the witnessed size, and so skipped the receipts of entries that a backup held undelivered.

**Fix.** The deliverer commits no receipt while a page is adopted, and a site's refill begins at its delivered size. If the leader fails between
the last page's entries and its receipts, the next leader still commits the head's receipt first (by the code; not reproduced).

**Test.** `tests/unit/gate/test_receipts.py`: `test_refill_restores_every_receipt`.

**Cost.** A refill also downloads the entries that it holds without a receipt. A delivery takes one uncontended lock; not measured.
