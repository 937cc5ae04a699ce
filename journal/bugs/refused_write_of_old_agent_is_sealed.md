# A repeated seal took the refused parts of an agent of 0.5.0

**Found by.** An independent tester (a model).

**How it showed.** After a failed `outcomes seal` in a store, such an agent tried one write three times, with an error each time. The next seal took all three parts.

**Cause.** That writer uploads its part before it finds the pending manifest, whose format it refuses, and leaves the part there.

**Fix.** After creating the pending manifest, the command lists the day and records its parts in that manifest, as `egressgate_earlier_parts`. No later part was confirmed, so a repeated seal leaves those out, and reports them.

**Test.** `test_part_that_arrives_after_a_failed_seal_is_left_out`.

**Cost.** A seal in a store lists the day and uploads its manifest once more. If it dies between those two uploads, or if `mark_complete` finishes the day, such parts are still taken.
