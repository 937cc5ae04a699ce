# A refilled log no longer passed a proxy's body limit

**Found by** an independent tester (a model).

**How it showed.** Five releases of 400 kB passed a limit of 1 MiB. After `gate recover`, the site moved, or its shard was emptied. The releases then needed one request of 2 MB, so nothing was delivered.

**Cause.** A delivery ends at a checkpoint, and a refill keeps one checkpoint for each page of the mirror, which had 4 MiB.

**Fix.** A shard gives a replica pages of at most one delivery's size, 896 KiB, or one stored record. That also serves gates of 0.3.0. A log that was refilled earlier keeps its few checkpoints.

**Test.** `test_page_for_a_refill_fits_one_delivery`.

**Cost.** A refill makes up to nine times as many requests, so the search for lost rosters may now read 65,536 pages. Auditors keep their pages. Speed: not measured.
