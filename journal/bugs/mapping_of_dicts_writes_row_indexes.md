# A mapping of dicts was written as its row indexes

**Found by** an independent tester (a model).

**How it showed.** `write_table(frame.to_dict())` made each row a unit. Of two pandas columns with one name, only the last was written.

**Cause.** A column needed only a length, and the columns were collected in a dict.

**Fix.** A column must be a sequence, an array or a Series, and names must differ. `write_rows` likewise refuses rows that are no mappings.

**Test.** `test_table_paths.py`, sources `mapping-of-dicts` and `duplicate-column`, and `test_table_without_a_known_meaning_is_refused`.

**Cost.** Two unused columns with one name are refused too.
