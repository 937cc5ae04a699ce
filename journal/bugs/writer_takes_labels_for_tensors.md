# The writer took labels for misplaced tensors

**Found by.** An independent tester (a model).

**How it showed.** With a declared tensor of four values, `write_rows` refused rows without gradients that had four tags, or a unit of four integers.

**Cause.** [The check for a misspelled column](declared_table_confirms_unreadable_rows.md) compared only lengths and keys.

**Fix.** As in an Arrow table, only floats, or a mapping of arrays, can be misplaced tensors.

**Test.** `test_writer_takes_no_label_for_the_declared_tensors`, which fails without the fix.

**Cost.** A flat vector of integers in a misspelled column is not recognised.
