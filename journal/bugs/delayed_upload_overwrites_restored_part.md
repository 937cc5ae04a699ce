# A delayed upload overwrote a restored part

**Found by.** An independent tester (a model).

**How it showed.** On MinIO, a replacement overlapped `mark_complete`, and its writer restored the part. A delayed copy of the upload then replaced it
again, so the rows of a returned write were lost, and the day was refused.

**Cause.** The restored bytes had the ETag that the delayed request named in If-Match.

**Fix.** The restored part has another nonce, which is derived from its content, so no earlier request names its ETag. The marker states that
digest too, in `egressgate_restored_sha256`. Letting `mark_complete` rewrite each flagged part was rejected: a second completer's delayed upload would
change a day that is being read.

**Test.** `test_delayed_copy_of_a_late_replacement_does_not_undo_the_restoration`.
An independent tester (a model) agreed that `test_marker_lists_every_outcome_file`, which gained the new field, is as strict: it compares the whole marker.

**Cost.** One more optional field in the marker, which 0.3.0 ignores. `mark_complete` holds one replaced part in memory at a time; not measured.
