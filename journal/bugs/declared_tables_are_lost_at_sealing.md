# A declaration was lost unless its writer sealed the day

**Found by** an independent tester (a model).

**How it showed.** Workers declared rank 4 under a plan of rank 8, and the day was sent after `outcomes seal`.

**Cause.** Only the writer's own `mark_complete` stored `tables`.

**Fix.** A writer stores it in an ignored file before its first part. The name has the content's digest, so writers need no lock. Readers compare each such file with the plan, and sealing merges them into the marker, for copies that omit hidden files.

**Test.** `test_holding_back.py`.

**Cost.** One request or two for each writer. Together, the declarations must name every named table of the plan.
