# A repeated seal left out parts that a transfer had delivered

**Found by.** An independent tester (a model).

**How it showed.** Parts were written locally and copied to a store. A seal failed because the copy was running. The repeated seal, which the error advises, took 20 of 100 rows, without a warning. 0.5.0 took all.

**Cause.** Every part that arrived after a failed seal was taken for the refused upload of a writer of 0.5.0.

**Fix.** A seal no longer leaves a part out by itself. An upload of 0.5.0 has only its digest in the object's metadata, and newer ones have a second attribute, so a later part with any other metadata is taken.
A copy of a part of 0.5.0 that keeps the metadata equals a refused upload, and so does any part in a store without metadata. For those, the command fails and names `--files-from`.

**Test.** `test_repeated_seal_takes_a_copied_part` and `test_part_that_arrives_after_a_failed_seal_needs_a_list_of_files`. They used to expect that such a part is left out, which was this bug.

**Cost.** A repeated seal requests the metadata of each later part. After an agent of 0.5.0 has written during a failed seal, an operator must list the files.
