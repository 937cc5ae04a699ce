# DuckDB's pages exceeded the memory limit

**Found by.** An independent tester (a model).

**Symptom.** 1,236 MiB under a limit of 1,024.

**Cause.** Four row groups were read at once, each with pages of 100 MB, compressed and not.

**Fix.** Page headers give a forecast. A row group takes the share of as many threads, and any rest comes from the sums. The case peaks at
409 MiB. In an object store, one header for each file stands for all, since each is a request.

**Still open.** The sums keep a quarter of the limit. So 40 columns of fastparquet, with pages of 16 MB and 2,000,000 units, peak at 1,191
MiB, down from 1,451.

**Test.** `test_segment_states_the_memory_of_its_pages` and `test_producer_that_takes_every_slot_runs_alone`.
`test_pages_of_800_mib_and_the_sums_fit_the_limit` is expected to fail.

**Cost.** In single runs, a DuckDB file of 500,000 units with two vectors of 200 went from 1,840 MiB and 3.3 s to 760 MiB and 8.8 s. Under a
limit of 512 it went from 1,088 MiB and 6.3 s to 539 MiB and 21.7 s.
