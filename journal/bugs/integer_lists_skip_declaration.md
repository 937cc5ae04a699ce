# The writer confirmed lists of integers that contradict its declaration

**Found by** an independent tester (a model).

**How it showed.** With a declared tensor of four values, `write_table` confirmed an Arrow column in which every cell had three integers, and Python lists of four integers in a misspelled column. It refused the same cells as floats.

**Cause.** Both checks skipped integers, which may be labels or IDs.

**Fix.** A declared column holds no label, so its integers are compared, and a nested list there is a matrix. In another column, integers count as misplaced only if the part lacks the declared column and every row has exactly its size.

**Test.** `test_write_without_the_declared_name_or_length_is_refused`. `test_writer_takes_no_label_for_the_declared_tensors` required the opposite for integers of exactly that size, and now has other sizes.

**Cost.** A part with such a list of IDs must add the declared column with nulls.
