# `write_rows` split a nested unit

**Found by.** An independent tester (a model).

**Symptom.** A composite key with a timestamp, bytes or a decimal counted twice between `write_rows` and `write_table`.

**Cause.** Only top-level cells got the readers' spelling. msgspec spelled the members, as base64 for instance.

**Fix.** One function spells scalars at every depth, also in NumPy arrays of timestamps. `pandas.Timedelta` had the same fault through its
own `str`.

**Still open.** A member that another exporter wrote as a JSON string, such as an ISO timestamp, is compared as that string.
Parsing such strings was tried. It joined that pair, but split the JSON object from its own text in a CSV cell, which is one unit now.

**Test.** `test_writer_spells_a_unit_the_same_in_rows_and_tables`.
`test_timestamp_in_a_nested_unit_equals_its_json_string` is expected to fail.

**Cost.** The format is unchanged. Parts of older writers keep the old spelling, so upgrade the writers of such units between two days.
Speed was not measured.
