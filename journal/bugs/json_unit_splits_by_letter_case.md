# JSON units that differ only in letter case counted twice

**Found by.** An independent tester (a model).

**How it showed.** 100 units, each spelled as `{"id": 1, "customer": "acme"}` and with `"ID"`, counted as 200 without a warning. So did `[true, 1]` and `[True, 1]`. Version 0.3.0 joined them.

**Cause.** [Reading JSON text as its value](json_typed_unit_splits_beside_csv.md) parsed it and sorted its members before case folding.
Decoding quoted text had the same fault: `"b'ab'"` and `"B'ab'"` got two keys, as did `"a\\b"` and `a\\b`.

**Fix.** `normalize_unit` parses the folded text, also for typed nested units. A text with duplicate member names stays as it is, so that no member is lost.
The decoding of quoted text is undone. Keeping both of its equalities would join every label with the string that its backslashes decode to, such as `a\\b` with `a\b`.

Of 426,942 generated labels, no two that had one key before JSON text was parsed have two now.

**Test.** `test_json_texts_that_differ_in_letter_case_or_quotes_have_one_key`, `test_structs_whose_names_differ_in_letter_case_have_one_key`
and `test_members_whose_names_differ_in_letter_case_are_both_in_the_key`.

**Cost.** A string of the JSON type with a backslash escape, or like `b'ab'`, counts twice beside its CSV export again. Version 0.3.0 counted it once.
Structs, lists and maps are now parsed too: 21 microseconds for each distinct label of a batch with two members, unless `unit_matching` is `"exact"`.
