# A JSON-typed unit with Unicode padding counted twice beside CSV

**Found by.** An independent tester (a model).

**How it showed.** 100 units that end in a no-break space, in a Parquet and a CSV file, counted as 200. Version 0.3.0 gave 100.

**Cause.** [An earlier fix](json_typed_unit_splits_beside_csv.md) trimmed only ASCII padding inside enclosing quotes.

**Fix.** The text inside the quotes is normalized again if it starts or ends outside ASCII.

**Test.** `test_unicode_padding_inside_quotes_is_not_part_of_the_key`.

**Cost.** One call of Python for each such distinct label in a batch; not measured.
