# The scheduler summed a day that was exported twice

**Found by** an independent tester (a model).

**How it showed.** A retried exporter wrote the same rows under new names, and the doubled total was sent. Equal files gave an alert, and another division into files gave none.

**Cause.** Equal rows may be real outcomes, and one unit can make two files equal, so no check of content may hold a day back.

**Fix.** A setting decides instead. Files that neither `OutcomeWriter` nor an import wrote are held back until the site sets `row_id_column`, which makes the total right, or `equal_rows`.
With `"never"`, no honest row can make two files equal, so those hold the day back. With `"count"`, they give an alert, as before.
One flag for both was tried first, and still sent detected copies. Holding back only large equal files was rejected: with hourly snapshots of the same units, one unit's row would decide.

**A repetition in other files.** Under `"count"`, no fix is possible: the day has the bytes of one on which each task ran twice. Under `"never"`, each file of a repetition starts with a row of the original,
so a further pass over every column looks for the first row of each file, and a second occurrence holds the day back. Hashing every row was rejected, because its memory grows with the day.
The pass compares files of one format and partition, in `release` too if the site has that setting. It reads Arrow files with the releaser's own reader.
It omits Parquet row groups and Arrow batches over a quarter of the memory limit, and Arrow rows that the reader refuses or that have a union or a run-end encoding: holding those back would let an unread cell decide.
It omits the writer's parts too, which have [their own rule](unnamed_write_retry_counts_twice.md). Rows in two formats cannot be compared, because a format changes their cells' text and types.
With 200,000 rows of 64 values on one thread of a busy machine, three alternating runs took these CPU seconds:

| Format | Without the pass | With it |
| --- | --- | --- |
| Parquet | 0.18 to 0.20 | 0.66 to 0.70 |
| CSV | 1.12 to 1.33 | 2.35 to 2.48 |
| JSON Lines | 1.43 to 1.53 | 3.74 to 4.47 |

In an object store, the day is downloaded again without prefetching, which was not timed.

**Test.** `test_exported_day_is_held_back_until_the_site_rules_out_repeated_rows`, `test_unread_arrow_column_tells_rows_apart` and `test_release_refuses_a_repetition_if_the_site_rules_out_equal_rows`. The other tests of the scheduler declare `"count"`.

**Cost.** A site with another exporter must add a setting when it upgrades. Until then, only its days without any file leave.

**Review.** An independent reviewer (a model) found the checks with `"count"` as strict as before, since that is the former behaviour and a new test covers the default.
