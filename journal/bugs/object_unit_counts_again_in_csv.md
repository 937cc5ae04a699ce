# An object as a unit counted again beside its CSV text

**Found by** an independent tester (a model).

**How it showed.** The unit `{"id": 1}` from `write_rows` or JSON Lines and the CSV label `{'id': 1}` got two clip norms, without a warning.

**Cause.** Only a typed column shows in its schema that units are nested.

**Fix.** The scheduler [requires the unit's form](k11_serve_releases_refused_totals.md) for any day with a CSV file. Without a form, `release` refuses a day that has a nested unit outside CSV, and a CSV label that is not JSON.
If a pattern admits both, the scheduler alerts. A day whose CSV units are all JSON is read as before.

**Test.** `test_nested_unit_beside_another_notation_in_csv_is_refused`. It replaces an expected failure that read such a day unattended without a form, which the scheduler no longer does.

**Cost.** A day that mixes CSV with another format matches each unit against a pattern if its batch has a bracket. That was not timed.
