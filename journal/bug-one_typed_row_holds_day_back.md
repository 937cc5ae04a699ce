# One typed row holds a mixed day back

**Found by.** An independent tester (a model).

**Symptom.** A CSV file of 100 duration units leaves beside a Parquet file without rows. One row in that file holds the day back, which the vendor sees.

**Cause.** The check of unit types refused a day on both paths, and saw only batches with rows. Checking files without rows would not suffice, because
writers give their columns the null type, or omit the file.

**Failed attempt.** `releaser serve` skipped such typed rows, alerted and sent the day. A mixed day was then spent without its Parquet and Arrow files,
and a unit that caused the only text file removed all the typed units. That loses rows for good, and reveals no less than a held day, so it was undone.
Both commands refuse the day again, with nothing charged, now also for a fractional float32.

**Still open.** No rule exists. Typed and text files must each count alone, and a mixed day cannot show which of their units are equal. It must therefore
count units twice, as 0.3.0 does, omit one kind of file, or be held back. Only the last can be repaired, by exporting the day again.

**Test.** `test_text_file_of_one_unit_causes_no_release_without_the_typed_units`. The three tests of unit types expect the refusal from both commands.
`test_one_typed_row_does_not_decide_whether_a_day_leaves` is expected to fail, and so is the tester's script.

**Cost.** A site that mixes such a unit type with text files sends no day until it changes its export.
