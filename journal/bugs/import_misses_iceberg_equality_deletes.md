# An import missed equality deletes with bounds for the window column

**Found by.** An independent tester (a model).

**How it showed.** 40 deleted rows were sealed.

**Cause.** pyiceberg prunes delete files by the filter before it refuses them.

**Fix.** The import reads the delete manifests itself, and refuses an equality delete that is global or in a partition of the day's files.

**Test.** `integration/test_outcome_import.py`: `test_iceberg_equality_deletes_with_bounds_of_another_day_are_refused`.

**Cost.** It reads every delete manifest.
