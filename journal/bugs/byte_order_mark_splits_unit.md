# A repeated byte-order mark split a unit

**Found by.** An independent tester (a model).

**Symptom.** Each append to a `.csv.gz` file in `utf-8-sig` began with a mark, and its first row became another unit.

**Cause.** Only the file's first mark was removed.

**Fix.** The CSV and JSON scanners skip marks before every row, so the first field may also be quoted, a label or a value. A unit loses
leading marks in every format, or a unit that really starts with one would now split.

**Test.** `test_each_appended_member_may_start_with_a_byte_order_mark`.

**Cost.** Speed was not measured.
