# The search for repetitions exceeded the memory limit in a wide Arrow file

**Found by.** An independent tester (a model).

**How it showed.** With `equal_rows = "never"`, a Feather file with 2,000 unread columns took the scheduler to 3,125 MiB under a limit of 1,024.

**Cause.** Every column was opened at once, each with its own decompressor, and nothing added up their sizes.

**Fix.** Like a Parquet row group, a batch that needs over a quarter of the limit is omitted, and so is the rest of a file whose dictionaries do.

**Test.** `test_search_for_repetitions_decodes_no_arrow_batch_beyond_its_memory`, which fails without the fix.

**Cost.** A repetition in such a batch is not found. At the default limit, about 170 compressed buffers suffice.
