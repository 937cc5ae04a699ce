# The view of a null text crashed the releaser

**Found by.** A model, by fuzzing the Arrow reader.

**Symptom.** SIGSEGV for an Arrow file with one damaged byte, also in 0.3.0.

**Cause.** pyarrow does not validate the view of a null, but its cast uses that view's size.

**Fix.** The reader zeroes the views of nulls.

**Test.** `test_view_of_a_null_text_is_not_used`.

**Cost.** Speed was not measured.
