# A repeated seal took the refused parts of an agent of 0.5.0

**Found by.** An independent tester (a model).

**How it showed.** After a failed `outcomes seal` in a store, such an agent tried one write three times, with an error each time. The next seal took all three parts.

**Cause.** That writer uploads its part before it finds the pending manifest, whose format it refuses, and leaves the part there.

**Fix.** After creating the pending manifest, the command lists the day and records its parts in that manifest, as `egressgate_earlier_parts`. If it dies before that, the manifest's own list serves.
A repeated seal, or `mark_complete`, fails if such a writer may have left a later part, and names `--files-from`, because [a confirmed copy looks the same](repeated_seal_omits_transferred_parts.md).

**Test.** `test_part_that_arrives_after_a_failed_seal_needs_a_list_of_files` and `test_refused_part_of_an_old_agent_is_left_out`.

**Cost.** A seal in a store lists the day and uploads its manifest once more. A write of 0.5.0 that overlaps `mark_complete` itself can still fail and count, which its unknown outcome allows.
