# One unit with a large JSON label slowed reading

**Found by.** An independent tester (a model).

**How it showed.** 40 rows whose unit is the text of an array of 380 KB, in a Parquet file of 2.6 KB, took 32 s instead of 0.9 s.

**Cause.** `format_unit` compared the size with its limit only after formatting up to 384 KiB of JSON.

**Fix.** Formatting stops at 64 KiB, and a text label with more than 65,536 commas is not parsed. That file takes 1.0 s, and the same rows in JSON Lines take 1.9 s.

**Still open.** A text label that is an array of 16,000 to 65,000 digits takes 50 to 60 ms, once for each distinct label of a batch. `unit_matching = "exact"` does not parse it.

**Test.** `test_formatting_of_a_nested_unit_stops_at_the_size_limit`. `test_text_unit_that_is_a_json_array_needs_no_python_call_per_element` is expected to fail.

**Cost.** A unit that is both oversized and has a rounded number may be reported under the other of those two causes.
