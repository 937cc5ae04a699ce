# The page stated the lifetime cap at another delta

**Found by.** An independent tester (a model).

**How it showed.** With a cap of epsilon 8 at delta 1e-5 and a budget at 1e-9, one row had delta 1e-09, "capped at ε = 8" and a loss of 9.42.

**Cause.** The page omitted the cap's own delta.

**Fix.** It prints that delta wherever it prints the cap.

**Test.** `tests/unit/audit/test_lifetime_figures.py`: `test_page_states_the_lifetime_cap_at_its_own_delta`. It failed without the fix.

**Cost.** None.
