# An escaped line break posed as rows

**Found by.** An independent tester (a model).

**Symptom.** Under `field_quoting = "none"`, which the manual prescribed for writers that escape, one cell made 101 contracts count as 601.

**Cause.** No dialect knew escapes outside quotes.

**Fix.** The dialect `"escaped"`, in which a backslash escapes any character. `"none"` cannot learn this, because there a cell may end in a
backslash: the same bytes are one row from one writer and two from the other. So a site must declare it.

**Test.** `test_no_cell_of_a_writer_that_escapes_changes_the_framing`.

**Cost.** Sites with such a writer must change `"none"` to `"escaped"`. With all changes to the scanner, 100,000 reference rows took
0.35-0.39 s against 0.34-0.39 s.
