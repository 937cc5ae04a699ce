# A vector of nulls held a day back

**Found by.** An independent tester (a model).

**Symptom.** A Feather part of type `list<null>` was called damaged.

**Cause.** Validation viewed the whole array as another type, which gives a child of the null type the wrong length.

**Fix.** Types are relaxed child by child, which now covers structs and maps too. fastparquet's all-null column, whose type is binary,
failed similarly: a value column of only nulls is now null whatever its type.

**Test.** `test_type_that_a_writer_infers_from_nulls_skips_only_its_rows` and `test_no_member_of_a_nested_unit_fails_validation`.

**Cost.** Speed was not measured.
