# A failed upload was reported as a delivery

**Found by** an independent tester (a model).

**How it showed.** A file's upload stalled, and the link then failed until its retention had ended, or a successor log had erased it. A proven audit said `delivered`, with a time.

**Cause.** The audit took a journalled upload long before the end of a retention for a successful one. It also took any receipt of an ended generation for one that preceded the successor's erasure.

**Fix.** Without a waiver's entry in the same generation, only the next file's upload, a merge or an earlier audit confirms a file.

**Test.** `test_failed_upload_is_no_delivery_if_no_entry_of_its_log_erases_it` fails without the fix. `test_file_that_is_erased_during_its_upload_is_not_delivered` expected its first night to be delivered by the removed rule, so its retention cases now audit that night first. Its assertions are unchanged.

**Cost.** The last file before such an erasure is `unconfirmed` if no audit ran in between and no version merged it.

**Review.** An independent reviewer (a model) found the retention cases as strict as before about the erased file, since they fail if `_precedes_waiver` accepts its upload; they no longer require a first audit to confirm the earlier night, which is the cost above.
