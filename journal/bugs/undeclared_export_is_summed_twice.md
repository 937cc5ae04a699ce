# The scheduler summed a day that was exported twice

**Found by** an independent tester (a model).

**How it showed.** A retried exporter wrote the same rows under new names, and the doubled total was sent. Equal files gave an alert, and another division into files gave none.

**Cause.** Equal rows may be real outcomes, and one unit can make two files equal, so no check of content may hold a day back.

**Fix.** A setting decides instead. Files that neither `OutcomeWriter` nor an import wrote are held back until the site sets `row_id_column`, which makes the total right, or `equal_rows`.
With `"never"`, no honest row can make two files equal, so those hold the day back. With `"count"`, they give an alert, as before. Under either, a repetition in other files still doubles the total, which is an expected failure: under `"count"` nothing can show it, and under `"never"` only a pass over every column could.
One flag for both was tried first, and still sent detected copies. Holding back only large equal files was rejected: with hourly snapshots of the same units, one unit's row would decide.

**Test.** `test_exported_day_is_held_back_until_the_site_rules_out_repeated_rows`. The other tests of the scheduler declare `"count"`.

**Cost.** A site with another exporter must add a setting when it upgrades. Until then, only its days without any file leave.

**Review.** An independent reviewer (a model) found the checks with `"count"` as strict as before, since that is the former behaviour and a new test covers the default.
