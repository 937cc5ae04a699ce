# The scheduler sent a named copy twice

**Found by** an independent tester (a model).

**How it showed.** `a.csv` and `a (1).csv` gave 400 in place of 200, with an alert. 0.4.0 held that day back.

**Cause.** A copy's name was treated like equal content, which one unit can decide.

**Fix.** Such names hold the day back, unless they can come from cells. That is so if each file has the rows of one unit of its own, or if the producer listed the files with `--files-from`, which the marker records as `egressgate_named_files`. Those days keep the alert. `outcomes seal` knows no unit column, so it only warns.

Holding back for every such name would let the unit `c1 (1)` of an exporter with one file per unit decide. Comparing contents would miss a conversion and a later download.

**Test.** `test_holding_back.py`. The checks in `test_discovery.py` and `test_scheduled_inputs.py` require the refusal again.

**Cost.** A new marker field, which 0.5.0 ignores. An exporter that names files after other cells than the unit must pass `--files-from`.

**Review.** An independent reviewer (a model) found both restored checks stricter than before.
