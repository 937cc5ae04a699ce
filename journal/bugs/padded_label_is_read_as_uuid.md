# A padded label of 16 bytes was read as a UUID

**Found by.** An independent tester (a model).

**Symptom.** 100 Chinese labels, with and without a trailing line break, counted as 200 under any `unit_matching`, without a warning. So did
padded escapes of 16 bytes, and a padded `b'c1'`. 0.3.0 counts 100 under `"normalized"`.

**Cause.** [The rule for UUIDs](timestamp_unit_splits_between_formats.md) took tabs and line breaks for binary data. It and the rule for
literals applied only before padding was removed.

**Fix.** White space is text. Escapes and literals give the same key with padding as without.

**Still open.** Upper-case escapes such as `\xFF41` split from `\xff41`, unlike in 0.3.0. They are also DuckDB's text for three other bytes.
Equating both pairs would merge two distinct binary units. `test_escapes_that_differ_in_letter_case_are_one_normalized_unit` is expected to fail.

**Test.** The last three cases of `test_labels_that_may_name_one_unit_or_two_need_unit_matching`.

**Cost.** A UUID whose bytes are UTF-8 with no control character but white space stays that text. Each label's ends are examined once more.
Speed was not measured.
