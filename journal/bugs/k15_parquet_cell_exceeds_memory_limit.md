# One huge cell exceeded the memory limit

**Found by.** An independent tester (a model).

**Symptom.** 2,208 MiB from one vector, and 4,110 from one label. A site that enforces the limit lost its releaser.

**Cause.** pyarrow decodes a cell whole, and its Python API has no pool with a limit.

**Fix.** In Arrow, the row is skipped unread, in 90 MiB. In Parquet, the footer and page headers forecast the size, and a file that cannot
fit is refused by name, in 73 MiB. `serve` then holds back only that day. A child process with a limit was not built, since it could only
give the same refusal.

The forecast then missed these, which single runs measured under a limit of 1,024 MiB:

| Input | Before | After | Change |
| --- | --- | --- | --- |
| A vector of 100 million values beside null vectors | 2,965 MiB | Refused in 101 | If the value count is irregular, the repetition levels of large pages give the longest list |
| A label of 300 MB in a later page of a file with latency | 1,896 MiB | Refused in 80 | Headers are read until they explain the chunk's size |
| An Arrow dictionary of 6,000,000 units | 1,074 MiB, 5.2 s | 877 MiB, 7.0 s | Its size comes out of the sums' share |
| The same units in one column of views | 1,205 MiB, 3.8 s | 909 MiB, 5.5 s | The same |

**Still open.** Such a Parquet cell holds its day back, which the vendor sees. Skipping its page would drop other units' rows. These attempts
to read only the rows before a label of 300 MB all held its page, which can have 2 GiB:

| Attempt | Result |
| --- | --- |
| A dataset filter that excludes the row | 716 MiB |
| Decoding to views | 702 MiB, as without them |
| Ending the last batch before the row | 418 MiB, and later rows cannot be reached |
| Decompressing the page as a stream | pyarrow has no stream for Snappy, the usual codec |

So a fix needs a streaming decoder of our own for Snappy and for every encoding. The forecast still misses a huge cell whose excess the other cells
cancel. Finding it in a store would download the chunk twice. Locally, examining every chunk with one short vector took a DuckDB file from 0.8 s to 1.4 s.

**Test.** `test_oversized_row_is_skipped_and_its_neighbours_are_read` and
`test_parquet_cell_that_exceeds_the_memory_limit_is_refused_by_name`. `test_parquet_cell_that_exceeds_the_memory_limit_skips_only_its_row`
is expected to fail. The tests whose names have `segment_states_the_memory` check the forecast, and
`test_remote_segment_states_the_memory_of_a_huge_vector_beside_short_vectors` is expected to fail.

**Cost.** A site that did not enforce the limit used to send such a day, and must now raise `memory_limit_mib`. The listing reads the
schema of each large local Arrow file, and its headers if the plan reads a dictionary or views. In a store, it makes a few more requests for an Arrow
file above 128 MiB, and at least one for a Parquet text chunk above 64 MiB. Their time was not measured.
