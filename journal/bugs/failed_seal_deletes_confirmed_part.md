# A repeated write deleted its confirmed part after a failed seal

**Found by.** An independent tester (a model).

**How it showed.** In an object store, `outcomes seal` failed beside a write. The agent repeated that write, which deleted the part, and the next seal
released 100 of 1,000 rows without a warning.

**Cause.** A writer took the failed command's pending manifest for the day's final list, and deleted an object that its call had not created.

**Fix.** A writer that finds a pending manifest uploads and deletes nothing, as on a local disk. [One that has already
uploaded](repeated_seal_includes_refused_part.md) undoes only its own upload.

**Test.** `test_write_after_a_failed_seal_changes_no_part`, which fails without the fix.

**Cost.** One more GET request for each part in a store.
