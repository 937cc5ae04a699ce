# One unit with a large JSON label slowed reading

**Found by.** An independent tester (a model).

**How it showed.** 40 rows whose unit is the text of an array of 380 KB, in a Parquet file of 2.6 KB, took 32 s instead of 0.9 s.

**Cause.** `format_unit` compared the size with its limit only after formatting up to 384 KiB of JSON.

**Fix.** Formatting stops at 64 KiB, and a text label with more than 65,536 commas is not parsed. That file takes 1.0 s, and the same rows in JSON Lines take 1.9 s.

An array of plain numbers, or of texts, is now formatted without a Python call for each item, and one JSON encoder serves all other scalars. The canonical text is unchanged.

| One label, CPU ms on a loaded machine, mean of 10 calls | Before | After |
| --- | --- | --- |
| 16,000 digits | 77 | 11 |
| 7,000 floats | 38 | 7 |
| 12,000 texts | 49 | 4 |
| 10,000 arrays of one digit | 63 | 44 |
| 6,000 objects | 71 | 43 |

**Still open.** An array with nested or mixed items still takes a call for each, once for each distinct label of a batch. `unit_matching = "exact"` does not parse it.
A limit on the item count was rejected: it leaves the time for each byte as it is, and gives two spellings of a longer array two clip norms.

**Test.** `test_formatting_of_a_nested_unit_stops_at_the_size_limit`, `test_plain_array_has_the_text_of_its_items` and `test_text_unit_that_is_a_json_array_needs_no_python_call_per_element`, whose nested case is expected to fail.

**Cost.** A unit that is both oversized and has a rounded number may be reported under the other of those two causes.
