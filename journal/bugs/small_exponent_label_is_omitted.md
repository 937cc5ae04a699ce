# The label `"0.0000001"` missed the partition `rate=1e-7`

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** pyarrow partitioned a table by a float. That bin had 0 instead of 100, as in 0.3.0. pyarrow's CSV has the same text.

**Cause.** A negative exponent without a leading zero or a fraction was taken for part of an identifier.

**Fix.** Below 0.000001, where pyarrow starts to write an exponent, such a text matches the label of its value, unless that label is an identifier such as `10e-8`.

**Test.** `test_small_fraction_in_a_partition_matches_the_label_of_its_value`.

**Cost.** One more pattern match for each distinct label of a batch. Not measured.
