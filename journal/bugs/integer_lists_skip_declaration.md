# The writer confirms lists of integers that contradict its declaration (open)

**Found by** an independent tester (a model).

**How it showed.** With a declared tensor of four values, `write_table` confirmed an Arrow column in which every cell had three integers, and Python lists of four integers in a misspelled column. It refuses the same cells as floats. The manual promises an `InputError`.

**Cause.** `refuse_unreadable_tensors` skips integer cells, also in a declared column. `_has_tensors` skips them in other columns, because they may be labels or IDs.

**Fix.** None yet. A declared column holds no label, so its integer cells can be compared.

**Test.** Two cases in `tests/unit/releaser/test_known_writer_issues.py` are expected to fail.
