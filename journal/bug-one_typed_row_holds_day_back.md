# One typed row holds a mixed day back

**Found by.** An independent tester (a model).

**Symptom.** A CSV file of 100 duration units leaves beside a Parquet file without rows. One row in that file holds the day back, which the vendor sees.

**Cause.** `check_unit_type` sees only batches with rows. A writer may also infer a decimal's scale or a struct's members from one unit, or
create a file for one unit. If that is the day's only text file, it also decides whether fractional float32 units are skipped.

**Still open.** No fix was built. Checking files without rows would not suffice, because writers give their columns the null type, or omit the file.
Without the refusal, each unit of such a day counts twice in silence, which is worse.

**Test.** `test_one_typed_row_does_not_decide_whether_a_day_leaves` is expected to fail.
