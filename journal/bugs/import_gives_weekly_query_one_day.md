# An import gave a weekly query only Sunday's rows

**Found by.** An independent tester (a model).

**How it showed.** The release had 100 of 700 rows.

**Cause.** An import copies one day, and has no plan from which to learn a cadence.

**Fix.** `--cadence week` copies Monday to Sunday; no fix is possible without it. The file's name states the cadence, and a release refuses the other
one, so the default cannot give a wrong total.

**Test.** `integration/test_outcome_import.py`: `test_weekly_query_reads_only_an_import_of_its_week`.

**Cost.** One option. A job that imports for a weekly query must pass it.
