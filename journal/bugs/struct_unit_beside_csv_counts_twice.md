# A struct unit beside a CSV file counted twice

**Found by** an independent tester (a model).

**How it showed.** Under `releaser serve`, one contract moved a count by two clip norms.

**Cause.** `mixed_format_unit` was only reported.

**Fix.** Without `unit_pattern`, a nested type of the unit column beside such a text file holds the day back. Only a schema and a file's name decide that. Skipping nested texts in CSV would have turned correct days of only CSV files into noise, and requiring a pattern for every nested unit would have held correct days of only Parquet files.

A nested unit in `write_rows` or JSON Lines beside a CSV file [was fixed later](object_unit_counts_again_in_csv.md).

**Test.** `test_nested_unit_beside_a_text_file_is_refused_unless_unattended_with_a_pattern`. It and two more tests of `test_units.py` required such a day to be sent, which was the bug, and now make the same assertions under a pattern.

**Cost.** A text file that one unit causes can hold such a day back until the site sets a pattern.

**Review.** An independent reviewer (a model) found the first test stricter, and the other two as strict under a pattern; without one they no longer cover a nested unit, for which the first now requires the refusal.
