# One busy reply of a witness defers sites

**Found by.** The simulator, in 10,000 new seeds.

**How it showed.** Seeds 9306912 and 9309922 of the `paths` simulator. A merge failed with "too few of its witnesses have replied" although one witness was busy for only 1 s.

**Cause.** The operator never asks a failed witness again in one operation, and counted a request to return later as a failure.

**Fix.** A busy witness is asked again at the time that it names, until it has been busy for the witness timeout.

**Test.** `test_merge_asks_a_busy_witness_again` and `test_witness_that_stays_busy_costs_one_timeout_for_all_batches`.

**Cost.** A needed witness that stays busy delays a merge by one witness timeout, as a silent one does.
