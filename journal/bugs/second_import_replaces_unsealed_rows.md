# A second import replaced unsealed rows

**Found by.** An independent tester (a model).

**How it showed.** An import from another table overwrote the file of one with `--no-seal`.

**Cause.** The file's origin was compared only after it was replaced.

**Fix.** The check for conflicts, which also runs at the publication, compares the origin.

**Test.** `integration/test_outcome_import.py`: `test_second_source_replaces_no_unsealed_rows`.

**Cost.** To correct an unsealed import's arguments, remove its file first.

**Review.** Two tests now remove the day between imports of different sources, and an independent reviewer (a model) found them as strict as before, since every assertion is unchanged.
