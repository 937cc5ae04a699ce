# A control character in a partition value holds a day in an object store back

**Found by.** An independent tester (a model).

**How it showed.** fastparquet does not percent-encode partition values. With a tab in one, each listing failed, and the log quoted part of the cell.

**Cause.** obstore rejects any key with an ASCII control character, and its error quotes the key's segment in a form that the redaction does not cover.

**Fix.** The message no longer quotes the key. **The day is still held back.** obstore also rejects such a key in a direct request, and treats `%09` as
literal text (both tried on its memory store). Reading the object needs another client, which was not tried. Skipping it would drop rows.

**Test.** `test_rejected_key_is_not_quoted`. `test_partition_value_with_a_control_character_is_read` is expected to fail.

**Cost.** The operator must find the key with the store's own tools.
