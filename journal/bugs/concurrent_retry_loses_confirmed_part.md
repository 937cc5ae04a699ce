# A refused write deleted the part that its concurrent retry had confirmed

**Found by.** An independent tester (a model).

**How it showed.** In an object store, a write was slow, and its retry under the same name returned. The first call then met the pending manifest of `outcomes seal`, and deleted the part. With a delayed replacement, the refused rows took the place of the confirmed ones.

**Cause.** A writer assumed that an object which it had created was its own. It restored a replaced part only if the pending manifest listed that content, although such a manifest can be from an earlier listing.

**Fix.** Every call that finds its part stored flags it before it looks for a seal, also for equal content. A creator that sees the flag deletes nothing, and beside a pending manifest reports an unknown outcome. A refused replacement always restores what it replaced.

**Test.** `test_refused_write_keeps_the_part_that_its_concurrent_retry_confirmed` and `test_refused_replacement_restores_a_part_that_the_failed_seal_did_not_list`. Two tests that list a day's objects after a repeated upload now also expect the flag.

**Cost.** A repeated upload writes one empty object, and sealing downloads that part. A retry by a writer of 0.5.0 with equal content sets no flag, so it is not protected.

**Attempt, undone.** That retry only reads, so the store is the same whether or not it has returned. The first call can only keep every part that precedes the pending manifest, and report an unknown outcome.
That passed `test_refused_write_keeps_the_part_that_a_retry_of_an_old_agent_confirmed`, but an ordinary write that overlaps a seal then neither returned nor raised `ConflictError`, which failed two cases of
`test_write_that_overlaps_a_failed_seal_is_refused_only_if_it_is_undone`. It also cannot help if the first call and the seal are of 0.5.0 too. Upgrading the agent ends the bug.

**Review.** An independent tester (a model) agrees: `test_parts_are_read_back_from_the_store` and `test_upload_is_repeated_after_a_connection_reset` are as strict as before: both still compare the exact set of objects, and the fix needs the flag.
