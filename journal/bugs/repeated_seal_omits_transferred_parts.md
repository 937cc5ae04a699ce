# A repeated seal left out parts that a transfer had delivered

**Found by.** An independent tester (a model).

**How it showed.** Parts were written locally and copied to a store. A seal failed because the copy was running. The repeated seal, which the error advises, took 20 of 100 rows, without a warning. 0.5.0 took all.

**Cause.** Every part that arrived after a failed seal was taken for the refused upload of a writer of 0.5.0.

**Fix.** Such an upload has its digest in the object's metadata, so a later part without one is taken. If the pending manifest has none either, the store drops metadata, and all later parts stay out. The command warns of parts that it leaves out. Still open: a copy that keeps the metadata, as between buckets, equals a refused upload, and needs `--files-from`.

**Test.** `test_repeated_seal_takes_a_copied_part`, whose second case is an expected failure.

**Cost.** A repeated seal requests the metadata of each later part.
