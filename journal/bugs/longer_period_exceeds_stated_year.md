# A longer period exceeded every stated yearly total

**Found by.** An independent tester (a model).

**How it showed.** A change from quarters to years in September stated epsilon 18.4 a year twice, and the year added up to 26.3.

**Cause.** The ledger gives the first, shortened period a whole budget, and the totals assumed whole periods of one budget.

**Fix.** A change that raises the total of the year of the transition above that of a later year is a weakening, which states that total. `plan explain` warns
of it. Prorating the period, or starting it at its calendar boundary, would change how a log replays. The ledger keeps no earlier periods, so the total counts
them at the cap of the present one, and says so.

**Test.** `unit/audit/test_limit_changes.py`: `test_longer_period_states_the_total_of_its_first_year`.

**Cost.** More changes of the period need `--yes`.
