# A printed interval had no width

**Found by.** An independent tester (a model).

**How it showed.** For 2,100,000 units, `stats export` printed "0.3333 to 0.3333" for the interval from 0.333324 to 0.333342.

**Cause.** Each bound was rounded to the nearest of 4 or 6 significant digits.

**Fix.** The digits now show two digits of the interval's width, and the bounds are rounded outward.

**Test.** `tests/unit/cli/test_printed_intervals.py`. It failed without the fix.

**Cost.** None.
